# After two rollbacks, the feed gives a hidden field of a recursive record

**Found by** an independent tester (a model), who tried the fix of [feed-misjudges-lacked-fields](feed-misjudges-lacked-fields.md).

**Harm.** The feed gave the `WRITE_ONLY` email address on a reply to a comment, which no build had shown. It left out that of the comment itself.

**Promise.** `docs/finding.md` says that a build that lacks a stored field gives it "less its `WRITE_ONLY` parts".

**Trigger.** One deploy adds a field whose record holds others of its kind, and has an `Unknown`. The next adds a hidden field to that record. Both are rolled back in turn, with no `--force`.

**Seen** in 2 runs of 2. It passes if the comment has no reply. 0.6.0 gives no comments at all, so it is a regression from that release. At 929b5a6eb the feed gave both addresses (one run each). The check is `checks/finds/feed-leaks-deep-hidden-field`.

**Cause** (read). The middle build's record hides nothing, so `ShownFields` marks the field as shown again, though its `Unknown` carries the address. Paths enter a recursive type once. Below that, `StateReader.shownOf` finds no mark of a record, and copies the stored JSON whole.

**Siblings** (read). Recursion through a map, an `Optional` or a sealed interface. A field that an accessor masked. A state that holds its own earlier value. The same limit of paths [leaves shown fields out](feed-drops-nested-fields.md).

**Fix.** This was the third leak of one kind: the copy took the lack of a mark to mean that there was nothing to hide. Now each build records the form of the value at every path: a scalar, raw JSON, a list, a map, a record or a choice. A lacked field is given only if each stored part has the form that is recorded for it, and is otherwise left out whole. Where a build's paths stop, at a recursive type, it voids what earlier builds said of the depths below. Two fields whose names make one path are shown only if both are.

**A wrong guess.** The `Unknown` seemed to be the cause. But an entry of the feed keeps the bytes that the newest build stored, so a middle build without one leaks too. No value with a record in it can safely be marked as shown whole.

**Cost.** A lacked tree is now left out once it is more than one level deep, as in 0.6.0. A shard's history has one more path for each value. Nothing is added to a turn, and nothing was timed.

**Tests.** `StateReaderTest.whateverBuildsHaveLedAFieldIsGivenAsItWasShownOrNotAtAll` draws trees and sequences of builds from 100 seeds. `aBuildThatMakesATypeRecursiveVoidsWhatWasKnownOfItsDepths` covers the stale paths.
