# A new record got the added field of the one that it displaced

**Found by** an independent tester, on real nodes. After a rollback, a turn put a new address under `current`, and then the old one under `previous`. The type had its own deserializer.
Back on the newer build, the new address had the old one's flat. With the puts in the other order it did not.

**Cause.** [Passed-over fields](converting-reader-blocks-every-write.md) were judged at each write, from the writes so far. At the first put, the new instance looked like the old record, changed.

**Fix.** A new instance only borrows such fields, and the entry is also written without them. If the turn goes on to write the lender, to an entry or into the state, that second form is stored.
A record that the turn reads back from such an entry has the same lenders.

**Rejected.** Failing the turn, as for unknown fields. The field may have been retired, and then no newer build comes.

**Cost.** Such an entry is written and read back once more. A turn that changes a record and also keeps its old instance elsewhere drops the field from the changed one, as it did in the other order.

**Test.** `MovedEntriesTest`.
