# An undo that ended the process held up other sagas' sound steps

An independent tester crashed a node twice in one saga's `undo`. Another customer's equal step then waited, and its saga was compensated at its deadline.

**Cause.** A step and its undo had the same handler and message, and so [one fingerprint](handler-ends-process.md). A sound step could also clear the undo's count.

**Fix.** An undo's fingerprint names its direction and the step's result. An action's names its purpose, message and result in the same way.

**On the way.** Adding the saga and the step's place looked more exact, and was worse: four sagas with the same fatal step caused eight deaths instead of two,
so steady orders would never let a node stay up. A handler can't see which saga asked, so that tells nothing about what it will do. Equal undos of one object
therefore wait together.

**Cost.** One small array for each undo, and a hash of each action's message. Not measured.

**Test.** `FatalSagaWorkTest.aFatalUndoHoldsUpNoStep`, and `sagasThatShareAFatalStepShareItsWait` for the wrong turn.
