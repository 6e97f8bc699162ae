# A true repeat got 409 once the first body was gone

**Found by** reading, and an independent tester's lead. After a purge, a short journal retention, or a saga that ran for longer than the retention, a repeat whose set was in another order
was told that it had had no effect.

**Cause.** Only the first body could show that other JSON was the same value. A hash of JSON can't tell a set from a list.

**Fix.** From format 3, a remembered answer, a saga and each of its signals also store `ValueDigest`, a hash of what the body was read as. It ignores the order of sets and maps, and a record's
empty fields. It is asked only when the first body is gone, since the body can be migrated and a hash can't. A running saga's repeat is also read with its own version of the plan, and not with the newest.

**Rejected.** The loose hash behind calls' keys. It ignores the order of lists too, so a transfer with its two accounts swapped would have got the first answer.

**Cost.** Eight bytes in each such row, and a walk over each keyed body. The time was not measured.

**What is left.** With the first body gone, a repeat still gets 409 across a migration or a renamed class, or if its reordered set is inside a class that is not a record.
An ended saga does not know its version, so other JSON for an older version's input is read by the newest, and may get 400 or 409.

**Not changed.** 1.0 and 1.00 count as one value. They are the same amount under the same key, and the first answer is true of both.

**Test.** `SameValueTest.theSameValueIsARepeatEvenAfterAPurge`, `orOnceItsJournalEntryHasExpired` and `orIfItsSagaRan*`, which failed before.
