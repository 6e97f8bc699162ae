# Blocking code that called `System.exit` stopped nodes for ever

It was part of a known issue. A library that exits on a bad input stopped each node that tried the call, at every attempt.

**Cause.** Blocking code is not noted while it runs, because [being blocked at a death is no evidence](restarts-put-off-sound-calls.md).

**Fix.** A node that begins to stop looks at the stacks of its blocked threads, and notes only the work of those that are in `Runtime.exit`. That work is then put off as a handler is. No sound call can be blamed.

**Still open.** A crash in native code, or `Runtime.halt`, runs nothing more in the process. To the next one it looks just like a kill:
the two tests of blocking code in `FatalWorkTest` have the same history up to the ninth death, and want opposite things. Only the JVM's crash report names the thread, and [that is now read](../fatal-work-and-the-next-leader.md).

**Test.** `PoisonTest.blockingCodeThatCallsExitIsPutOff`, on a real process.
