# A large result showed its hidden fields

**Found by** us, in reading `Planner`.

**Cause.** A saga with a callback keeps its result twice: as it is stored, and as clients see it. The two shared the limit of 1 MiB. Beyond that, the clients' form was dropped, and they got the stored one.

**Fix.** Each form has the limit to itself, and the clients' is never dropped. The encoding is unchanged.

**Cost.** Such a row, its journal entry and its callback may have 2 MiB. A result whose clients' form alone passes 1 MiB is now too large with a callback, as it was without one.

**What 0.4.0 kept.** A row without the clients' form looks like one whose two forms are the same. So `LargeResults` writes a customized result of format 4 and over half a MiB again,
through a callback's type that gives back the same bytes and the same hash. With no such callback it is shown as 0.4.0 showed it. We gave 410 at first, which lost the results of sagas that never had a callback: `upgrade-loses-large-result`. A plain record whose accessor masks a field is not seen.

**Test.** `HiddenFieldsTest.oneStaysHiddenInALargeResultThatACallbackAlsoGets` and the one after it, and the check `old-large-result-shows-hidden-field`.
