# Handlers that copied their map into a `TreeMap` got 500 after the upgrade

**Found** by an independent tester, on real nodes. The field was a `SequencedMap`, or its class's getter returned an unmodifiable view. Both worked on 0.2.0.

**Cause.** The round trip insists that a sorted map goes on sorting. But [marks](sorted-collection-comes-back-unsorted.md) were read only for `Map` and `Set`, and were written for what the getter returned, while the round trip compares the field.

**Fix.** `SequencedMap` and `SequencedSet` heed marks too, and the writer also looks at the field of the property's name. The round trip still has the last word.

**Cost.** Still refused, with a message that says what to declare: a sorted map in a `ConcurrentMap` field, and a view whose field has another name than its property.

**Test.** `ClassMarksTest.aSequencedFieldGoesOnSorting` and `soDoesOneWhoseGetterGivesAViewOrACopy`.
