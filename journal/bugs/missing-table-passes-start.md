# A store that lacked a table passed the start

**Found by** an independent tester, who deleted one of 36 tables. The node started and was steady, and halted later at the read that needed the table.

**Cause.** We took a successful open as proof that a store is whole. With a limit on open files, RocksDB loads at most 16 tables at the start (`kInitialLoadLimit` in
`version_builder.cc`), and does not look for the others. Our tests' stores had fewer.

**Fix.** `Database.requireFiles` compares each live table's length with the manifest's, at each opening and after each failure.

**Cost.** One `stat` for each table at each opening.

**Test.** `StoreDamageTest.anOnlyCopyThatLacksAnyOneTableDoesNotStart` takes away each of 21 tables in turn.
