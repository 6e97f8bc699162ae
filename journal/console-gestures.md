# One gesture does one thing

An independent tester used the console in Chromium, and found two ways in which it acted on something that the operator had not seen.

## A second Enter passed for a second look

Before a call in doubt is recorded as not applied, the node stops it and answers with the number of its last attempt. Giving that number back proves that the operator has looked since.
The console read the number and sent it by itself. So two presses of Enter recorded a charged card as not applied.

| option | why not |
| --- | --- |
| Disable Record for a moment | No length of time shows that anyone has looked. |
| Clear the choice, or add a box to tick | A stray click can supply either. |
| **Have the operator type the number** | Chosen. It is what the command asks for, and the page no longer holds the proof. |

The node already refused a stale "not applied". It did not refuse a stale "applied": if the call had handed over meanwhile, the finding about one action was recorded for the next.
The console now sends the count of hand-overs that it showed, and the node compares that.

The second click of a double click, and a held Enter, now do nothing anywhere. Either could grant a call two attempts, or land on whatever the first had brought up.

## A row slid away under the pointer

This had been mended twice, and broke again. A row that has gone is made `inert`, and an inert row takes no pointer events. So its table's body no longer matched `:hover`, and the next refresh closed the gap.
The guard against slid buttons did not help, since the slightest move of the hand counted as aiming at the new one.

The hold now depends on the list's frame, which is never inert, and every list must name its rows. We first meant to handle each thing that can appear above a list. Instead the console lays the new page out for a moment,
and puts the change off if the list would be elsewhere. Shifting the page to make up for the change was the other way, but it would hide a new notice under the header.

As a second line, a click counts only if the pointer was moved onto its control from outside.

## Tests that changed

| before | now |
| --- | --- |
| `ConsoleTest` pressed Record twice for a second look | It types the number. `noSecondPressPassesForASecondLook` shows that no press sends one. |
| `aClickIsIgnoredIfAnotherRowsButtonHasSlidUnderThePointer` | The pointer also trembles. |
| A removed node's row vanished under the pointer | The test moves the pointer away first. |

## An independent tester's review

The changed tests are as strict. One more way to slide remained: the page was scrolled to its end, and a notice below the list went. The browser then scrolled back, which the trial layout can't see.
A spare notch of the wheel had left the second line believing that the operator was scrolling, so Retry went to the row above. A page now gets no shorter while its list is held.

The command sends no count of hand-overs, and needs none. "Applied" is said of the whole call, so no later hand-over makes it false. A stale "not applied" names an attempt that is no longer the last, which `aSecondLookAtOneActionDoesNotHoldForTheNext` shows.
