# A restore could take other code for the backup's

**Found by** an independent tester, by reading, in two of our fixes. Neither was shown on real nodes. A restore that takes the code for the same sends calls in doubt, where it should list them.

- Builds were compared as sets of files' hashes, so a patch before its jar was the same as a patch behind it. `ApplicationCode.contents` now has each file's place, and is the one comparison.
- Any new `upgrade` deleted the record of an unfinished one, even if it was then refused. On separate machines, only that record tells `restore --from-copy` that two builds were running. It is now renamed, and goes when an upgrade succeeds.

The first fix counted empty entries, which a backup does not keep. So a plain restore took its own code for another, and listed every call (`empty-folder-changes-restored-code`, from another independent tester). They no longer count.

**Tests.** `ApplicationCodeTest` and `RollProgressTest`.
