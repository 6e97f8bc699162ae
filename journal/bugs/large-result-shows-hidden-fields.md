# A large result showed its hidden fields

**Found by** us, in reading `Planner`.

**Cause.** A saga with a callback keeps its result twice: as it is stored, and as clients see it. The two shared the limit of 1 MiB. Beyond that, the clients' form was dropped, and they got the stored one.

**Fix.** Each form has the limit to itself, and the clients' is never dropped. The encoding is unchanged.

**Cost.** Such a row, its journal entry and its callback may have 2 MiB. A result whose clients' form alone passes 1 MiB is now too large with a callback, as it was without one.

**Not mended.** A row that was written without the clients' form looks like one whose two forms are the same. It shows the stored form until it expires or is purged.

**Test.** `HiddenFieldsTest.oneStaysHiddenInALargeResultThatACallbackAlsoGets`.
