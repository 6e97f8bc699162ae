# An older build dropped a set's item, and dropped or misplaced the added fields of lists' items

**Found** by an independent tester, in three forms.

| case | cause | now |
| --- | --- | --- |
| Two seats that differed only in an added field became one. | The read merged them, and a record that was not found counted as removed. | A record that was read but is not in the value fails the write. |
| A parcel that changed and moved to another list lost its address. | It too counted as removed. | The turn waits, since a new parcel was written. |
| A new card got the old card's holder. | A type tag called `kind` passed for the first field. | The first field is the record's own. |

**Fix.** The matching is [by instance](added-fields-change-places.md). The manual's rule that a changed item keeps its first field remains, since applications were told to rely on it, but only where it is clear: the field is unique
in the list before and after, is not an enum or a boolean, and the changed items are in their old order.

**Test.** `UnknownFieldsTest` and `AddedFieldsPropertyTest`.
