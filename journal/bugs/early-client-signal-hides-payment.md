# A client's early signal hid a payment

**Found** by an independent tester. The shop sent the signal first, the webhook got 200 as its repeat, and the saga was undone before that wait.

**Cause.** A repeat succeeded whatever had become of the first, and an ended saga did not know whether it had used a signal.

**Fix.** A webhook's signal is judged in the same way whether it is new or a repeat: 429 before the wait, turned down if the saga has left it unused, and otherwise [its fallback is kept](paid-sale-undone-without-refund.md). From format 5, a saga's row records each signal's use, in up to three more bytes. A client's repeat still gets 200. Sagas that ended earlier did not record it, and can't be mended.

**Test.** `UnusedSignalsTest.anEarlySignalFromAClientHidesNoPayment`.
