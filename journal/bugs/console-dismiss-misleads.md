# Dismiss asked about discarding a message, and then completed a checkout

**Found by** an independent tester in Chromium, after a restore, with three smaller faults.

| fault | cause | fix |
| --- | --- | --- |
| Dismiss on "ready to complete" said that a message would never be delivered | One wording served every entry | The question and the outcome name what dismissing that kind of entry does. |
| A saga's page said "dismiss this" and had no such button | A status did not name its entry | It has `heldBy`, and the page has Dismiss. |
| A row under the pointer kept its old text | Text cells were frozen, so that no row could slide | The cell's size is frozen instead, and longer text scrolls inside it. |
| Nothing showed that `end-recovery --all` remained | The overview ignored the gauge | It has a notice. |

**Tests.** In `ConsoleTest`: `dismissAsksAboutWhatItWillDo`, `aHeldSagaCanBeDismissedOnItsOwnPage`, `aRowUnderThePointerShowsItsNewTextAndMovesNoOther` and `workThatStaysInDoubtAfterARecoveryShowsWithTheLastCommand`.
