# A page of a journal could read gigabytes on the loop

An independent tester (a model) left it as a lead. One page stalled a loop for 0.7 s.

**Cause.** A page limited the bytes of its own entries. Each entry lies in a block with the rest of its batch, so 1,000 small entries could mean
reading 1,000 blocks of megabytes.

**Fix.** A page also ends after 64 MiB of blocks.

**Cost.** Such a page has fewer entries than were asked for, and a `next`.

**Test.** `BoundedWorkTest.aJournalAmongOthersLargeEntriesIsReadInSeveralPages`.
