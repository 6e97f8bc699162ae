# After a rollback, the feed gives a month by its name

**Found by** an independent tester (a model), who tried the fix of [feed-gives-stored-form](feed-gives-stored-form.md).

**Harm.** One entry of the feed changed after a rollback. The month `5` became `"MAY"`, and the characters `"AL"` became `["A", "L"]`. A follower that expects the earlier types can't read it.

**Promise.** `docs/finding.md` says that a build that lacks a stored field gives it "if the last build that had it showed it as it is stored".

**Trigger.** A deploy adds a `java.time.Month` or a `char[]` to a state. A node with the older build then leads.

**Seen** in 2 runs of 2. It passes with an `int` and a `String`, and on 0.6.0 (one run), so it is a regression. The check is `checks/finds/feed-respells-month`.

**Cause** (read). `ShownFields.isBare` takes every class of the JDK to be shown as it is stored. Clients get these two in forms of their own.

**Siblings.** Of 28 other kinds of field in one run, three times had another spelling of the same time, and three were left out. The rest were unchanged.

**Fix.** An enum of the JDK counts as shown only if its constants are written by their stored names, which is tried at start-up. A `char[]` never does. Both are left out, as in 0.6.0.

**Test.** `StateReaderTest.soIsOneOfTheJdksTypesThatClientsSeeOtherwise`.
