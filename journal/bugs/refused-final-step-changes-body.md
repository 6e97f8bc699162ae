# A refused final step was repeated under its key with another body

**Found by** an independent tester, on a real node, before any release had it. The service had bound the key to the first body, and rejected every repeat.

**Cause.** [Another fix](new-key-after-500-charges-twice.md) takes a refused undo or final step out of doubt. It reused the code for a call that never left, which drops the saved requests.
"Not applied" was taken for "not received".

**Fix.** A request that may have been received stays saved, until an operator has the call made afresh. An attempt that never left drops only what it added, or an outage after the refusal would bring the bug back.
A refused action with no callback had the same fault in 0.4.0, once an operator retried it.

**Cost.** To send such an action with a mended body, an operator needs `--repeat` or `--new-key`, as for any other call.

**Test.** `CallOutcomesTest.aRefusedRequestThatMustBeApplied*`.
