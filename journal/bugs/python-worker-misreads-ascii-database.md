# The Python worker could not undo on an SQL_ASCII database

**Found by** an independent tester, with the database that `initdb` makes in the C locale. Steps applied, and every undo failed.

**Cause.** psycopg gives `text` as `bytes` on such a connection, and the ledger passed that on as a string.

**Fix.** The ledger decodes its columns. The stored rows were right all along.

**Test.** `test_the_marketplace_s_workers` runs on both encodings, with a repeat and a name that is not ASCII.
