# A reused number in `lib` made a backup take the old code

**Found by** an independent tester, in [our fix for backups during an upgrade](backup-across-upgrade-has-old-code.md). Once `lib/1` had been deleted, as the manual advises, the next build went there, and the backup took the old one in `lib/2` for the newer.

**Cause.** We assumed that later installations have higher numbers. They had the lowest that was free.

**Fix.** An installation is numbered one above the highest there.

**Cost.** None.

**Test.** `LibrariesTest.aLaterInstallationHasAHigherNumberThoughOldOnesAreDeleted`.
