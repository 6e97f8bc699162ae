# Accepted sagas missed their deadlines in bulk after a host died

**Found** by our own `bench host-death`: 52 to 64% of the accepted backlog, and some 900 other checkouts, were undone as too late.

**Cause.** The calls that were in flight at the slow provider all needed a retry, and three things kept those from their turn.

- Admission saw a backlog only in untried steps, so new sagas went on taking three quarters of the pace.
- A retry whose saga was already too late stayed at the head of its line, ahead of those that could still be saved.
- Each of those led to a refund, and refunds had as many turns as retries.

**Fix.** `Throttle.reviewRetries` tells admission of steps' retries that wait for the budget, and new sagas are refused unless the line can be gone by its earliest deadline.
Retries that are too late move to the undos' queue. While steps need most of the pace, other held-back calls get one turn in ten.

**Cost.** More new sagas are refused after a fault, and refunds can wait some tens of seconds longer.

**Test.** `PacingTest.sagasWhoseCallsWereInFlightDoNotMissTheirDeadlinesInBulk`.

**What is left.** In a simulation of the benchmark, other checkouts that missed fell from 686 to 97, but the backlog's own only from 1,075 to 843 of 3,451. That burst is accepted
in its first second, before the provider can be known to be slow, and lands on a third of the shards. By calculation each of those then has about 1,000 calls to make, and 700 turns before the deadline.
The cluster as a whole has room, so lending one shard's budget to another would close the gap. That needs a protocol between shards, and was not tried.
`PacingTest.aBurstOnOneShardMeetsItsDeadlinesThoughTheServiceSlowsDownUnderIt` is expected to fail.

## What failed

- Counting any waiting retry [refused sound sagas for minutes](missing-calls.md). Counting those whose window had room still refused one now and then, since a closed window has room for a probe.
- Judging by the head of the line alone left up to 160 of 430 late. The provider answered 409 while a first attempt was in progress, so the oldest sagas went to the back.
- Counting the calls that keep failing as well did not help.
