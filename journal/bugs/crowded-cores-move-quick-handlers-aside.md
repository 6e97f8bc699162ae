# On crowded cores, quick handlers were taken for slow ones

**Found** in thread dumps, while [accounting for the gap after a power cut](where-a-power-cut-goes.md). In 11 of 42 samples, a loop with shards was starting a thread for one of Tidewell's handlers, all of which are quick.

**Cause.** A run on the loop was timed by the clock, so a wait for a core counted against the handler. It was then moved aside, where each turn has a new thread at a low priority, and the loop waits
until that thread has been given a core. Side threads already left such waits out of their time, so the handler came back to the loop, and was soon moved again.

**Fix.** The loop leaves them out too. It reads the kernel's count before a run and after it, but at most once in 5 ms, so it may also forgive a wait that ended up to 5 ms before the run.

**Result.** In one run each, a restarted node made about 290 threads in its first half minute, against 610, and 4 samples found a loop starting one. The gap was no shorter. The rest are presumably handlers that really are
slow until they have been compiled.

**Cost.** A busy loop reads a small file in `/proc` 200 times a second. We did not measure that.

**Test.** `SlowCodeTest.codeIsJudgedByItsOwnTimeOnCrowdedCores`.
