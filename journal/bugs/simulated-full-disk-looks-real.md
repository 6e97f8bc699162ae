# A passing test logged "No space left on device"

**Found** by an independent tester.

**Cause.** The simulated disk used the kernel's words.

**Fix.** It says "the simulated disk is full". The lines are still logged, since the core's loggers belong to the application's SLF4J provider.

**Test.** `SharedLogTest` and `BadDisksTest`.
