# The PostgreSQL recipe never committed

**Found by** an independent tester, with a HikariCP pool whose auto-commit is off. Ten sales completed, and the table had no row.

**Cause.** The recipe ran its statement and closed the connection, which such a pool rolls back.

**Fix.** It turns auto-commit off and commits, whatever the pool's setting. That form stays right when a second statement is added. It costs a round trip to the database.

**Test.** `RealLibrariesTest`, whose connections now come with auto-commit off.
