# A setting that empties part of an initial state changes stored states

**Found by** an independent tester (a model). It is a sibling of [setting-changes-stored-states](setting-changes-stored-states.md).

**Harm.** A stored wallet's limit read 100, then none, and then 7, at three restarts of one build. A payment of 1,000 that had been refused was taken.

**Promise.** `docs/values.md` says that an added field gets "the first value that the initial state had at the same place, whatever settings change later".

**Trigger.** A deploy adds a field to an optional record in the initial state. A setting then makes that record empty there.

**Seen** in 2 runs of 2, and at 84efea080 too. It passes if the setting only changes the number. The check is `checks/finds/setting-drops-first-values`.

**Cause** (read). `FirstValues` keeps the earlier values only for the places that the running initial state has, though the build's type still has the field. The shard's history is then saved without them.

**Siblings** (read). A map's entry whose key comes of a setting, and a sealed interface whose record does. If the added field is not optional, the states can't be read.

**Fix.** A first value is kept while the build's type has its place, whatever the initial state holds. A map whose initial keys changed at each start then added to the shard's history each time, until [the next fix](setting-fills-empty-field.md).

**Test.** `FirstValuesTest#aSettingThatEmptiesPartOfTheInitialStateForgetsNothing`.
