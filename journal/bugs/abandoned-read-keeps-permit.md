# An abandoned read kept its permit

**Found** by reading, while [abandoned reads' threads](hung-refunds-delay-new-charges.md) were mended.

**How it showed.** Sales read a history that they can do without after 1 s, and then charge at the same service, which allows 60 calls at once. When the reads hung, each kept its permit for its time-out of 10 s. They took all 60, and sales were undone.

**Cause.** An attempt's time-out came only from its policy, however soon its saga would go on without it.

**Fix.** Under a limit in flight, a read's attempt times out a quarter of a second after its step's limit or its saga's deadline, if that is sooner. Its request is closed, or its thread interrupted, as at any time-out.
That end says nothing of the service, and so leaves its window alone.

**A first version** cut every service's reads short, and counted each as a failure. An independent tester (`cut-reads-refuse-patient-sagas`) showed that a service which answered in 1.5 s then got 5 calls a second of 110, and that another plan's patient sagas were refused.
On crowded cores that script has since failed once (98 of 300 refused) and passed once, though its service has no limit and so none of its reads is cut. We did not find why.
The price of the mend is that reads which hang for good no longer close their window under a limit in flight. Each holds a permit for as long as its saga waits.

**Not built.** Cancelling the request when the saga gives up would also cover a cancelled saga, but needs a hook on every request. Such a read keeps its permit no longer than it would have anyway.
Releasing the permit without closing the request would break the limit.

**Cost.** A look-up of the saga's deadline for each read. Over HTTP/1.1, a read that is cut short costs its connection.

**Test.** `OptionalReadsTest.readsThatHangGiveUpTheirPermitsWithTheirSagas` and `readsThatOutlastTheirSagasAreStillSent`.
