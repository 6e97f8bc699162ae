# Webhooks stop inferring

## The problems

| fault | how we knew |
| --- | --- |
| A late repeat got 410, and a provider that follows Standard Webhooks then disables the endpoint. | An independent tester's mock, in 2 of 2 runs. |
| An event that 0.4.0 had delivered was looked for only at the objects that the new build would send it to. | An open bug in `WebhookRepeatsTest`. |
| That search took a client's key for the event's, and answered 200. | The check `earlier-client-key-swallows-event`. |
| Whatever step followed a wait was taken to refund its payment. | An open bug in `UnusedSignalsTest`. |
| A signal with no fallback call had no id, so an equal second payment was swallowed. | The manual said so. |
| A repeat got 409 after a deploy that changed only the webhook's function. | [Its note](bugs/redirected-event-gets-409.md). |

No design here was timed. None changes what a checkout does.

## Events from before the ledger

Such an event gets no offer. The ledger is still asked, so one that 0.5.0 has delivered gets 200. `KeyedEvents`, `Courier.recall` and every path of format 4 have gone.

The hard part was the time at which the ledger began. 0.5.0 stored it with a tenth of the retention added, which cost nothing while those events were only searched for.

| option | verdict |
| --- | --- |
| Keep the margin. | Every new payment would get 409 for 2.4 hours after an upgrade from 0.4.0, and their sagas would time out. |
| Take it off what 0.5.0 stored. | The retention may have been raised since, and 0.4.0's nodes went on delivering for a moment of that roll. Either would apply an event twice. |
| Keep a stored time as it is, and add no margin to a new one. | Chosen. An upgrade from 0.4.0 now happens at a stop, so nothing is delivered after it. |

So a cluster that had left 0.4.0 under 2.4 hours before refused new events for the rest of that time, until the mend in the last section. And 0.4.0 accepted events that were dated up to a twentieth of the retention ahead.
If a provider's clock was ahead by more than the stop, the operator must name that later time. Refusing that twentieth too would refuse every new payment for 72 minutes by default, so it is a known issue, with a test in `WebhookRepeatsTest`. A cluster that was founded on 0.5.0 has no such time, and refuses nothing.

## `refundedBy`

The declared step replaces "the stage after the wait". It is not part of the plan's shape, so running sagas take it up. A build that lacks the plan lists the signal.

A declaration would also let the fallback run whenever that step was not applied, whatever else was. I left that out, since [a wider fallback has refunded twice before](bugs/kept-fallback-refunds-twice.md).
An undo still waits for the reply of the step that follows a signal, which is all that protects a client's signal.

## An id for signals

| option | verdict |
| --- | --- |
| Remove the form with no id. | It is the right one before an `orElse` that has the id, and programs of 0.5.0 would not compile. |
| Take the id from the verifier, such as `webhook-id`. | It is a second source of ids, and the application's own verifiers have none. Adding a fallback would then rename every event. |
| Hash the body. | It infers identity. Two payments can have one body, and two copies need not. |
| Add a form with an id, and list whatever can't be told from a repeat. | Chosen. It is the path that a second event with an id already took. |

An event with no id that a deploy sends to another saga is still taken again. Nothing in it says that it is the same event.

## Telling builds apart

One build may not give an id two meanings, which catches a bad choice of ids. A build was known by its manifest alone, and is now also known by the hash of its code and its `config.app`.
Believing every id would have swallowed the second of two events that share one. A function that is redirected only by its environment still gets 409 for a repeat, with no effect.

## The simulation

No seed had ever delivered a webhook's event. `WebhookLoad` posts copies through two builds whose fallbacks differ, beside cancels and time-outs. It found nothing in its first 400 seeds.
The planted bugs `any-step-refunds` and `offer-not-withdrawn` were each caught at seed 2.

## Tests and checks that the rules inverted

| was | is |
| --- | --- |
| `WebhookRoutesTest` ran on format 4, and expected 410 | The same table on a ledger, with 409. An event that is dated ahead is delivered, as it was in format 5. |
| `WebhookRepeatsTest.anEventThatIsTooOldForItsFallbackStillReachesItsWait`, `theKeysOfFormat4TellTheirRepeatsUnderOtherNames`, `anEventOfFormat4HasNoSecondEffectElsewhere`, `aRenamedWebhookMakesNoCallUnderAKeyOfFormat4` | `anEventFromBeforeTheLedgerIsNeitherAppliedNorAcknowledged`, `itIsDeliveredOnceItsRouteIsDeclaredToHaveBeenDrainedEarlier`, `theLedgerAnswersForAnOldEventThatItHasDelivered` |
| `aNodeThatHasNotHeardOfTheLedgerGetsNoSignalTaken` | `aNodeOfTheLastReleaseGetsNothingTakenOutsideTheLedger` |
| `UnusedSignalsTest` expected nothing listed once the next stage was applied | The same with `refundedBy`, and `itIsListedThoughAnUndoRefundsItIfNoStepIsDeclaredToDoSo` |
| Its repeats of a signal with no id were not listed | The same with an id, and `aRepeatWithNoIdIsListedSinceItMayBeASecondPayment` |
| `aClusterOfFormat4RefundsAndPutsOffAnEarlyRepeat` | `aCancelDoesNotOvertakeTheStepAfterAClientsSignal` |
| The checks `old-event-pays-twice`, `new-recipe-credits-event-again`, `relayed-event-pays-again`, `renamed-webhook-pays-twice-in-roll`, `upgrade-repeats-paid-signal` and `write-only-signal-pays-twice` each repeated an event of 0.4.0 | `event-from-before-ledger`: it gets 409, whatever the new build makes of it |
| `upgrade-refuses-awaited-payment`, `client-key-swallows-event`, `earlier-client-key-swallows-event` | The same check's other two events |
| `refunded-payment-is-listed`, `fallback-try-lists-used-signal` | The first, with and without the declaration |
| `long-journal-refuses-repeat` repeated an event of 0.4.0 | It repeats a client's keyed call, which is what the event was |
| The history checker's "a used signal is not listed" | The same, with `refundedBy` in its plans |

`ledger-through-roll` is new. In one run, 434 events that were two days old were each credited once through a roll from 0.5.0, and none was turned down.

## What an independent tester found

The replacements are as strict. The six deleted checks differed only in what the new build made of an old event, and such an event now gets no offer, whatever is made of it.
`upgrade-refuses-awaited-payment` is truly inverted: that payment waits for `drainedWebhook`, as the check that replaces it shows.

Keeping the time that 0.5.0 stored was a regression. A team that wants no stop rolls from 0.4.0 to 0.5.0 and on in one afternoon. All its new payments would then have had 409 for a tenth of the retention, and their repeats too.
The ledger now begins no later than the roll. That subtracts nothing from the stored time, so neither objection above applies: 0.4.0 has gone before any node of this release can run.
It assumes what a direct upgrade does, that no provider dated an event further ahead than that. The time is never moved in format 6, so a wrong clock can't lower it later. The check is `second-roll-refuses-payments`.

These held: `refundedBy` with children, none or some of which were applied, with rounds, and inside a child. So did resending events after a restore of either release's backup, in `restored-ledger-credits-once`.
