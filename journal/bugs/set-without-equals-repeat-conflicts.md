# A repeat got 409 if its set's members had no `equals`

An independent tester (a model) found it while trying to break [the comparison of repeats by value](set-order-repeat-conflicts.md). A payment with
a set of records that held a `byte[]` was applied, and its repeat in another order got 409.

**Cause.** `RoundTrip` paired the members of two sets through a `HashMap`, and such members hash by identity.

**Fix.** If that fails, members are grouped by the loose hash of their JSON, and paired one to one by the same comparison as before.

**Cost.** Such sets are written once more, and only when they differ in order. Members that differ only in the order of their lists share a
group, in which pairing takes quadratic time.

**Test.** `SameValueTest.membersWithoutEqualsAreComparedByWhatTheyHold`.

**On the way.** The guard against cycles skipped any instance that had once matched. A field that matched in the wrong member would then have
matched anything, so a failed pairing now forgets what it entered.
