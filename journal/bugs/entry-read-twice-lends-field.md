# A turn that read an entry twice gave a new record another's added field

**Found by** an independent tester, on real nodes. After a rollback, a turn got an address, paged over its collection, put the old address under `previous` and a new one under `current`.
Back on the newer build, the new address had the old one's flat. It happened with plain records and with [own readers](own-reader-moved-record-lends-field.md), and in 0.2.0 too.

**Cause.** Each read makes new instances, and a write is compared with the last read. So one copy counted as moved and the other as changed, and no instance was seen to be both.

**Fix.** When a place is read again with no write between, `Lineage` pairs the records of the two reads, and counts what becomes of any copy for all of them.
The turn then does what it would with one read: it waits for the newer build, or drops a passed-over field from the new record. A list's items from the first read may now be changed too.

**Rejected.** Handing out the first instance again, which is safe only for immutable values.

**Cost.** One more walk over the value at each repeated read, only in a turn that has met an added field.

**What is left.** By reading: copies are not paired across a write of the place, since `put(k, get(k))` and then `put(k, changed(get(k)))` must work. Nor are the items of an unordered set if they have no `equals`.

**Test.** `UnknownFieldsTest.aRecordThatMovesLendsNothingHoweverOftenItWasRead` and the two after it, and `MovedEntriesTest`.

**A further cost,** shown by the next independent tester (`own-reader-read-twice-drops-field`). A turn that reads an entry twice, changes it, and archives the first read now waits for the newer build, since that looks like a move.
If the record has its own deserializer, such a turn, or one that saves the entry twice, drops the added field, as it does after a single read.
