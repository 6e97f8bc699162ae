# One refused arming spoilt a backup's attempt

**Found** by seed 7800001109 at 731a78f0, in which no backup succeeded.

**Cause.** The cluster had just moved to format 6. Its only shard's leader knew that, so the backup chose to arm it. Two other nodes had yet to hear, and refused that request with 429.
The drill's four attempts took 40 ms, and all met one of those. A real backup pauses between its five attempts, but would have lost one in the same way, or to any shard that lost its leader just then.

**Fix.** The arming is repeated for 30 s, as the request for the cut already was. If that makes it late, the usual rule arms again. The first round still fails at once, so a shard that is down is reported as soon as before.

**Test.** `BackupMomentTest.soTheyAreIfOneShardsArmingIsRefused`.
