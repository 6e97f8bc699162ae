# The audit of indexes counted entries after some had expired

**Found by** seed 91039314 on 0.4.0: "The number of entries is 6, not 11". An independent tester traced it to the audit.

**Cause.** The audit compared look-ups with scans, and then waited for checkpoints before it counted the stored entries. Five sagas expired in that wait.

**Fix.** If there are too few entries, the audit compares again. It goes on only if the scans have shrunk too, and still demands equality in the end. Too many entries fail at once, as before.
Waiting for the checkpoints first would have been simpler, but would have given late entries more time to arrive.

**Test.** With this change alone, that seed passes on 0.4.0.
