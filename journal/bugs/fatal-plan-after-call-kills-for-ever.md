# A plan's function that ended the process after a call was never put off

An independent tester crashed a node in the function of the step after an outside call. It died 12 times in 75 s, and nothing was listed as stalled.

**Cause.** All of a saga's unnamed code had [one fingerprint](handler-ends-process.md). After each restart the call was decoded again, and that run committed and
cleared the count. Reading a published result or a signal would have done the same.

**Fix.** The fingerprint names what runs: the plan's stage, a call, a published result, or the reading of a given body. A look ahead counts as the stage
that follows it, or the same function would have two more deaths under another name.

**Still open.** An action's continuations and the encoding of its result share a fingerprint with its decoding, on purpose, and so are not recognised.

**Cost.** A client's body is hashed once more, or twice if it has an idempotency key or starts a saga. Not measured.

**Test.** `FatalSagaWorkTest.aFatalPlanAfterACallIsPutOff`, which saw 25 deaths before and two now.
