# The sink made dead letters of times that it used to deliver

**Found by** an independent tester, whose handler took a `Timestamp` as a `long`, as 0.4.0 required. The change that let times suit `Instant` had made this bug.

**Fix.** The sink reads the field's declared type from the OpenAPI description, and sends a number where that is one. A setting would have been shorter, but either default loses one kind of program.

**Cost.** One request for each task that meets a time. If Skald is out of reach just then, the task fails, with nothing lost.

**Test.** `PipelineTest.aTimeIsSentAsANumberWhereTheHandlerDeclaresOne`.
