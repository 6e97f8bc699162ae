# The simulated disk flipped one bit twice, and so mended it

**Found by** us, repeating the property tests. `LogRecoveryTest.erasureTakesOnlyWhatWasReleased` failed once in 23 runs, with the sample 6896: after a restart, the log was in no state that had been written.

**Cause.** A flip spoiled the log's last frame, and the next start dropped that as a torn write. Nothing was written after it. The next flip struck the same bit of the same byte, so the following start
found the frame whole. The log was then in a state that it really had been in, but the test's model had forgotten it. The product was not at fault. The properties drew fresh seeds in every build, so any build could have met this.

**Fix.** `MemoryDisk` never flips a bit back. It draws the same random numbers as before, so other seeds are unchanged. Every `@Property` now has a fixed seed, like the simulation's tests.

**Cost.** A build no longer tries new samples. Before fixing the seeds we ran each of that class's eight kinds of run on 15,000 seeds, and only this one failed.

**Test.** `LogRecoveryTest.laterDamageDoesNotMendEarlierDamage`.

**On the way.** It looked like a fault of erasure, or of a start that is cut short. Printing where each flip fell showed the cause.
