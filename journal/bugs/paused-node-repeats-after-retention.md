# A paused gateway repeated a request that had been forgotten

**Found by** an independent tester, on real nodes. A node was paused for longer than the retention with a start open, and then ran the checkout again.

**Cause.** The gateway leaves its own pauses out of a request's time-out, however long they are.

**Fix.** It sends nothing that writes again after half the retention, paused or not, and answers 503. A request can also lie unread in a socket through the pause, while
its client repeats it elsewhere. So for two seconds after a pause as long as the retention, such requests get 429.

**Cost.** With a retention of a few seconds, a change of leader reaches clients as 503 more often.

**Test.** The two new cases of `PausedGatewayTest`, which failed before.
