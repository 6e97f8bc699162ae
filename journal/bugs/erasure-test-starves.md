# `ErasureTest` timed out once on a crowded machine

**Found by** us, in a run of CI beside other clusters and 20 threads of simulation in Linux's idle class. `aQuietJournalsOldFilesAreNotKeptByBeingJoinedToNewOnes` waited 30 s in vain for its folder to hold under 80 files.

**Likely cause.** Compactions run in that same class, and so had almost no CPU. With three busy loops on its two cores, the folder still held 80 to 141 files after 2.5 s, in 12 runs. In 11 of them about 50 were live, and the rest awaited deletion.
The journal had been joined to 28 files in every run, so our other guess, that a late join leaves too many, found no support.

**Not shown.** One run with four busy loops still passed, so we never repeated the failure itself. The test is unchanged. Run no other idle-class work beside CI.
