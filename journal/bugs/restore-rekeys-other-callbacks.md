# After a restore, actions from the callbacks of sagas and of calls that gave up got new keys

**Found by** us, as what was left of [the fix for other callbacks](restore-rekeys-step-and-callback-calls.md). A handler starts a saga, and its callback pays. After a restore the repeat paid under a new key.

**Cause.** Only the callback of a settled call carried a cause, from which its turn makes keys.

**Fix.** A cause must be the same in a repeat, and never be used twice.

- A saga's end takes it from the saga's nonce, so it holds even if an event or a call without a key started the saga.
- A signal, a cancel or a refused start takes it from the turn that sent it, as that turn's calls do. The saga's nonce would not do: the same signal can be confirmed twice, and the saga may not exist.
- A call that gave up takes it from its nonce and its counts of attempts and of new keys, since it gives up again after an operator's retry.

**Cost.** Eight bytes in such a callback, from format 3, and a hash. A keyed call that asks for one also keeps a count of its uses. For a retention after a release these actions start in doubt, like the others.

**Test.** `RestoreTest.soDoThoseFromTheCallbacks*`, `andFromASagasCallback*` and `andFromTheCallbackOfACall*`, which failed before. `callbacksOfARequestThatIsReused*` guards against a key that is used twice.
