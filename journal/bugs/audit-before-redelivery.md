# An audit that came too soon

The seed sweep of 0.2.0 found it. Seed 31024707 failed `NOTHING_LEFT_BEHIND`, with a parked queue left.

**Cause.** The fault was the harness's. It had just had refused messages delivered again, and audited while their handler was still running beside the
loop.

**Fix.** It drains the cluster once more before the same audit.

**Cost.** None.

**Test.** `bin/simulate --replay 31024707` showed it on 0.2.0. Any change to the core changes what a seed does, so that seed no longer proves
anything.
