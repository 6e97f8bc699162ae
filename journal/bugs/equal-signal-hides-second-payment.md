# A second payment was taken for a repeat of the first

**Found by** an independent tester, on real nodes. An invoice was paid twice, and both events became `Paid(100)`. The second got 200, and its fallback never ran. Release 0.4.0 lost it too.

**Cause.** A saga told a repeat by its value alone, though [the ledger](../event-ledger.md) answers an event's repeats before the saga sees them.

**Fix.** A signal records that an event with an id has been acknowledged as it. Another such event with an equal value is listed, and has no effect.

**What failed.** It first went to its fallback. But 0.4.0's recipe gives two reports of one payment two ids, so that paid twice: `old-recipe-credits-used-payment`.

**Rejected.** Turning down every event that finds its signal there. The repeat of one that 0.4.0 delivered has no verdict in the ledger, and would be paid twice.

**Not mended.** A delivery with no call has no id, so its value must differ. Nothing recorded the payments that were lost.

**Cost.** A bit in the saga's row, in format 5.

**Test.** `UnusedSignalsTest.aSecondEventWithAnEqualSignal*`.
