# Commands exited with 0 though their output was lost

**Found by** an independent tester, with `skald stalled --json > /dev/full` and `skald token add ... > /dev/full`. A script would read an empty file as "nothing is stalled", and a token worked that nobody had been told.

**Cause.** A `PrintWriter` only notes its errors. `export` and `follow` asked for them, and no other command did.

**Fix.** Every command that asks the cluster checks its output before it reports success. It exits with 3, since 1 would say that a `call` or a `split` had not happened, and `call` prints its idempotency key.
`token add` prints the token first, and adds it only if that worked. Revoking it afterwards would have needed more writes to what may be the full disk. `token list` exits with 1.

**What was rejected.** One check for all commands, in `Main`. The lines of `up`, `add-node` or `backup` only tell of progress: a supervisor would stop a sound cluster because its log was full, and a script would add a second node.
Nor does a closed pipe count, except for a new token, since `skald sagas | grep -q ID` under `pipefail` would then fail now and then.

**Cost.** If a token file can't be written, `token add` has printed a token by the time that it fails.

**Tests.** `FailedCommandsTest.aTokenThatCannotBePrintedIsNotAdded` and `anAnswerThatCannotBePrintedIsNoSuccessUnlessItsReaderHasLeft`.
