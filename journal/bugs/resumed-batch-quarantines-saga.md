# One 503 in a paged batch quarantined its saga

**Found by** an independent tester, on real nodes, before the change that caused it was released. An action refunded 800 items in pages of 200, and one refund of the third page
got a 503. The retry allocated over 72 MiB in one turn, the saga was quarantined, and the application's code was blamed. Release 0.2.0 finishes it.

**Cause.** The fix of [resumed-batch-of-requests-stalls](resumed-batch-of-requests-stalls.md) compares each new request with each skipped one, inside the action's turn. Every
comparison split both keys, decoded both bodies, and compiled a regular expression for each word that differed.

**Fix.** An attempt splits a request's key and decodes its body once, when it first compares it. It also keeps which words of the key are values in that body. A comparison
then only searches the other body, and allocates nothing.

**Failed on the way.** The first fix searched a request's own body anew in each comparison. On a crowded machine the turn then ran past the watchdog's 500 ms.

**Cost.** The attempt keeps the text of the bodies that it has compared. The comparisons are still as many as new requests times skipped ones, within the limit of 1,000 requests.

**Test.** `RepeatedCallsTest.aResumedBatchIsMatchedWithLittleMemory` asks for 100 new requests after 300 skipped ones. That allocated 608 MB before, and must stay under 16 MiB.
