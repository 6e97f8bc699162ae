# One bad byte in the file `founding` kept a node from starting

**Found by** an independent tester, by reading.

**Cause.** The file was decoded strictly, though a node that has joined needs nothing from it.

**Fix.** A byte that is not UTF-8 is read as any other wrong character would be.

**Test.** `FoundingFileTest.aByteThatIsNotTextDoesNotStopAStart`.
