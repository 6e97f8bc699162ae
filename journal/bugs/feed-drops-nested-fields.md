# After a rollback, the feed leaves out plain fields in trees and in some maps

**Found by** an independent tester (a model), who tried the fix of [feed-swaps-fields-of-set](feed-swaps-fields-of-set.md).

**Harm.** One entry of the feed gave four items with their prices. After a rollback the same entry lacked three of them, with no error. A follower gets each state once, so it stores those items with no price. The stored state is sound.

**Promise.** `docs/finding.md` says that a build that lacks a stored field gives it "if the last build that had it showed it as it is stored". The known exception is a field that only code can show, and this is a plain `long`.

**Trigger.** A deploy adds a field to a record with an `Unknown`, and the older build then leads. The record is inside another of its kind, or is the value of a map whose keys are records or a `Date`.

**Seen** in 2 runs of 2, of which the first had a wider state. It passes with an item in a plain list. That wider state lost the same prices at 929b5a6eb, and all of them on 0.6.0 (one run each). The check is `checks/finds/feed-drops-nested-fields`.

**Cause** (read). `ShownFields` enters a recursive type once, so no lacked path reaches the inner items. `StateReader.addToValues` pairs a map's values by the spelling of their keys. A map with records for keys is stored as pairs, and a `Date` is spelt otherwise when it is shown.

**Siblings** (one run). Items lose their field too if their list's accessor calls `List.copyOf`. That is new since 929b5a6eb, and the earlier fix chose it. Keys that were strings, numbers, months, durations and four other kinds of time kept their prices.

**Open.** The feed [now fails closed](feed-leaks-deep-hidden-field.md), and that rule gives nothing where no path reaches. We considered letting a path point back to the place where its type was first entered. But a stored value does not say which build wrote it, and another build may have had a different record at that depth, with the same field hidden. Pairing a map's values by position would risk [swapping their fields](feed-swaps-fields-of-set.md). Neither was built.
