# A restore could take other code for the backup's

**Found by** an independent tester, by reading, in two of our fixes. Neither was shown on real nodes. A restore that takes the code for the same sends calls in doubt, where it should list them.

- Builds were compared as sets of files' hashes, so a patch before its jar was the same as a patch behind it. `ApplicationCode.contents` now has each file's place, and is the one comparison.
- Any new `upgrade` deleted the record of an unfinished one, even if it was then refused. On separate machines, only that record tells `restore --from-copy` that two builds were running. It is now renamed, and goes when an upgrade succeeds.

**Tests.** `ApplicationCodeTest` and `RollProgressTest`.
