# Hours after a clean restore, a polling chain stopped, and so did the purchases that it started

**Found by** an independent tester. A nightly backup was restored at hour 12. At hour 21.6 a long poll was listed as too old, and so was the charge of each order that its callback started.

**Cause.** [The mark of the backup's work](late-restore-resends-callbacks-call.md) went down a chain until twice the backup's age, and every marked call was dated from the backup. A saga that such a link started kept the mark for life.
The test had tried only a backup of one hour.

**Fix.** After the release, a turn hands on a mark with its own time. The old cluster reached that link about as much earlier as the backup was old at the release. So a later link is dated from the backup
only if that age is too great for its service, and is otherwise treated as any request that may be a repeat. The steps of the backup's sagas and the callbacks of its calls are dated from the backup as before.

**Cost.** If an outage delays a chain after a prompt restore, its later links can be sent under forgotten keys, as they could in 0.2.0. That is [the open bug of delayed repeats](delayed-repeat-gets-fresh-ten-minutes.md).

**Test.** `RestoredChainsTest.aChainOfCallbacksGoesOn*` and `soDoesASagaThatItStarts*`. `everyLinkIsListed*` guards the late restore. `aLaterLinkThatAnOutageHasDelayed*` shows the cost, and is expected to fail.
