# A paid sale was undone, and nothing gave the money back

**Found** by an independent tester, in 4 to 11 of 300 sales that were cancelled just after their payment's webhook. They had the refunding step that the manual advised.

**Cause.** Taking a signal and applying the next step are two commits. Between them nobody answered for the payment: the provider had its 200, and the undo overtook the step.

**Fix.** The runtime answers for the payment until all the work right after the wait is applied (`UnusedSignals`). The signal's request carries its fallback, which the saga keeps and sends if it is undone with nothing to undo ([the first rule was wider, and wrong](kept-fallback-refunds-twice.md)).
To know that, the undo of a step right after a signal waits for the step's reply. That wait needs no new format, so it also holds during an upgrade, and for clients' signals. It ends after 30 s, since a message can be lost with a node that is given up. Whatever is then unclear is listed,
and so is an early webhook's signal whose wait never began.

| option | why not |
| --- | --- |
| Send the fallback whenever the saga is undone. | A plan that follows the manual would refund twice. |
| Only wait for the step. | It can refuse or fail, and a call would have to be made just to be undone. |
| Withhold the 200 until the step is applied. | A slow step would fail sound events, and a provider may not try again until the saga has expired. |

**Cost.** One row for each such signal, one read for each signal at its saga's end, and a round trip before some undos. A checkout has no signal.

**What remains.** Nothing can tell whether an applied step's undo refunds. No fallback is kept for a signal that was taken before format 5. An early signal from a client or a handler still goes unused without being listed.

**Test.** `UnusedSignalsTest`.
