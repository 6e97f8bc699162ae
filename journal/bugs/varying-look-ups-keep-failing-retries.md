# Parallel chains with slow look-ups failed retry after retry

**Found by** an independent tester, on real nodes, in [our fix for held requests](held-request-is-never-released.md). Each of an order's eight lines had a blocking look-up of up to 3 s, then a reserve and a confirm.
After one blip of 503s, 11 of 20 orders were listed as stalled, and 3 missed their deadline.

**Cause.** After 500 ms the quickest chain's new key was judged, which stopped the attempt so that the next could confirm that key. But another chain was the quickest then, and stopped it at its own key.

**Fix.** An attempt that follows such a stop does not judge a held request early. It waits for the confirmed key, or for the saved requests.

**Test.** `BlockingRequestsTest.chainsThatTakeTurns*`.
