# A recovery ran steps that a saga never reached

**Found by** an independent tester, on real nodes. No release has it.

**How it showed.** A booking for a billion seats was refused by its first step. The step that makes a call for each seat was run all the same, so the saga was quarantined, or the heap ran out.

**Cause.** To list the keys of other courses, a saga in doubt ran every step's function of every version. A function may rely on the steps before it having accepted the input.

**Fix.** Nothing is run. `PossibleCalls` lists the calls that are stored, and then every step, try and child that a plan declares. A limit on time or pieces was rejected: the function would still get an input that it was promised never to see.

**Cost.** The lists say less. Steps on objects are in them, since no plan declares that a step makes no call, and so are sagas that have only such steps.
A group's calls that are not stored have no key, and the children of a group have `*` for their names. Leaving out a step that went to an object here was rejected, since its function may choose a card for another result.

**Test.** `RestoredCoursesTest.noFunctionOfAStepThatIsNotReachedRuns`.
