# An action has one effect

## The problem

An action could make any number of requests and blocking calls, and Skald judged its outcome against all of them. Each bug in that judgement was
mended by watching the action more closely. By 0.5.0 it noted which thread asked for each request, which futures had timed out and whether they had been read
since, and it held back look-ups while a request was open. `Fate` had ten booleans, and the manual listed which methods of a future count as reading it.

It was still wrong in both directions. An action that timed out `allOf(charge)`, paused and charged a spare card had both charged, and nothing
told it from one that paused between a charge and a receipt. A sound action stalled if it took its answer by `thenCombine` after a timed `get`, or if
its service answered one request only after another.

## Options

| option | verdict |
| --- | --- |
| Watch more kinds of stage. | The JDK's `allOf` and any stage of the action's own can't be watched. |
| After a changing request, let only the attempt's own continuations use it, and add `attempt.pause`. | It stops the double charge, but keeps the tracking of threads and all the judging of several requests. Not built. |
| Delete `Action.run`, and keep only `HttpAction`. | Tokens, SDKs and JDBC need code. |
| **One effect for each action, and chains for the rest.** | Chosen. A hand-over already saved each decision, and gave each link a key. |

With one effect there is one state to keep (`EffectState`), and one question for a repeat: is this the saved effect (`Repeats`)?
The price is a hand-over for each further effect, and that effects which ran side by side now run in turn.

## The rules that follow

- **Only the reader says what became of a request.** 0.5.0 let a refusal that followed a 2xx count as the reader's, if nothing else had been asked. That
  guess also accepted a refusal that had nothing to do with the answer, and left the card charged. An action may still make a refusal of a 4xx that no reader has judged.
- **A resend is judged as another attempt's request is.** A request that has failed may be sent again, and puts the call in doubt unless it was refused or
  turned away. One that has succeeded may not: two equal requests may be meant as two effects, and the service would drop the second in silence.
  Allowing a resend only after a 401 was no simpler, and some services answer 403 to an expired token.
- **Polling is `RetryLater`,** from the reader or from a successor that looks up.
- **A token is a look-up, and the request is given as a stage.** That form declares that the action has no other effect, so if the request never left, nothing did.
  An attempt that has not asked may be using a client of its own, and stays in doubt. We first meant to clear the doubt whenever no request had been saved. But a restore and
  an operator's `--repeat` also leave doubt with no saved request, and an action that fetches a token for its own client would have been dropped after a time-out, with no undo.
- **Blocking code that only reads is a look-up too,** through `attempt.fetch(work)`. Handing a token over would have stored it.
- **`harmless` stays,** since a chain must be able to say that a refusal leaves nothing behind.

Two [later declarations](ordinary-libraries.md) say that a failure sent nothing, and that a step only reads.

## What we got wrong

**The rule alone does not stop the double charge.** The same action can give up on its charge, pause, and *hand over* to the spare card. By then the charge is
applied, which is just what a chain looks like. So an applied effect is handed over only from [a function that had its answer](#an-actions-own-timer).

**A second effect at first threw at once.** An action that asked for two together then ended before its first had left, so its saga dropped the call at the deadline, and a test saw only
`compensated`. The second now gets a failed stage, and the call stays listed with its first.

**An attempt whose resend was barred counted as having sent nothing,** if its first send had been declined. The saved request was then forgotten, and the key went out
with another body. The generated actions found that in 2 of 4 seeds.

**Old calls' blocking work was at first taken for an effect.** But the readers of formats 1 to 3 give that mark to every call in doubt, and 0.5.0 gave it to harmless work. The check `upgrade-keeps-calls-held`
showed ten checkouts stalled. Work that was not counted now bars only a hand-over.

**Fewer lines went than we expected.** The estimate was 1,200. The change deleted 1,510 lines of the runtime and added 934, which include the two tables of states, the two new methods and the listing of old calls.
`docs/actions.md` went from 4,899 words to about 2,400.

## An action's own timer

An independent tester took up what the author had left. The first rule was a counter, which was above zero during a delivery and during `run`. So a timer passed if it fired at any moment of a
delivery, and so did a `run` that blocked, timed out and paused. The second rule was that the loop's thread must call `then` as it delivered the answer.

| option | verdict |
| --- | --- |
| Let the effect's recorded fate alone decide. | Then an action that gives up, pauses and hands over charges both cards every time. The planted `late-hand-over` is that design. |
| Give out stages of our own class, and fail an attempt that times one out. | It misses `allOf` and `applyToEither`, and stalls an action that times out a copy only to log a warning. 0.5.0 had both faults. |
| Accept a *result* too only from the delivery. | It stalls `thenApplyAsync`, and a result that is combined with a slower look-up. Both are sound, and work on 0.5.0. The call is rightly recorded as applied either way. |
| `then(stage, answer -> next)`, and no plain `then` after an applied effect. | Exact, since Skald would call that function itself. It stalls every chain that 0.5.0's manual taught, and no compiler would say so. Not built. |
| Only the delivery's own call may hand over. | It had a race: see below. |
| Accept `then` while a function that was given to one of our stages is running. | A bridge, `charge.handle((id, failure) -> own.complete(id))`, runs the pending fallback of `own` inside such a function. Not built. |
| **Accept the stage of `then` only if such a function made it and returned it.** | Chosen. |

A thread that completes a `CompletableFuture` also runs what is still pending on its dependents. So if the answer came after a timer had completed a derived stage, and before the timer's thread had begun the fallback,
the loop ran that fallback. With a real thread aimed at that moment, 4 of 1,200 sales were charged twice. With the timer held there, all 60 spellings were. Now none is (`CallOutcomesTest.norByOneThat…`).

The rule no longer asks which thread runs. An attempt gives out `ActionStage`s, and each has a `Lineage`: the stage it came from, the one it waits for, and the function that made it.
A stage that is ended by hand is cut before it ends. When the attempt ends, the hand-over must lead back to the effect through stages that are not cut.

- The cut is of one stage, so an action that times out a copy to log a warning loses nothing. A pause after the answer works again, as on 0.5.0.
- Only the methods that `ActionStage` lists keep a lineage, so one that the JDK adds is refused. The `Async` ones could be listed, and are not.
- An action that has waited for the answer, and then hands over because something else failed, has made its own choice. That is accepted.
- **The price:** `cached.thenCompose(token -> attempt.http(…)).thenCompose(id -> attempt.then(next))` worked, and now stalls with the mend if `cached` is the JDK's stage. Skald can't see whether that was timed out.
  A token that is only sometimes cached shows this only then. So does `charge.thenCompose(id -> cached.thenCompose(t -> attempt.then(next)))`.
  0.5.0's recipe for PayPal has the first shape once its token is kept, as that page advised. It still works, because its effect is `harmless` and the rule leaves those alone.
  An independent tester read the other recipes of both releases and the history checker's application, and none has it. The examples don't hand over.
  The stalled call goes on under its key after either mend (`CallOutcomesTest.aChainThatACachedTokenHasStalled…`).
- We hoped for 100 lines. It took about 250, most of them overrides. An `HttpAction` runs none of it.

The cut could also bar a *result* from a derived stage that timed out. But `charge.thenCompose(confirm).completeOnTimeout("pending", …)` is sound, and would be repeated for as long as the confirmation is slow. `allOf` would still pass. Not built.

A stand-in result is no race, but [an assumption](unavoidable-limits.md#an-actions-result).

## An action's own client

The author took "asked for its effect, which never left" to mean that nothing was sent. That lost an undo: an action that charged with its own asynchronous client, and then failed to connect for a receipt,
was dropped at its saga's deadline with the card charged. 0.5.0 had a test of just that, and the change had rewritten it. No compiler or test kit can refuse such a program, so 0.5.0's rule is back:
the action must return its effect's very stage. A request that is given as a stage counts too, since that method is new and says so.

For the same reason `fetch(login).thenCompose(http)` stays in doubt after a failed login, as on 0.5.0. A later attempt's request does not clear that, since the earlier one may have been a build that used its own client.

A hand-over after the action's own client looks like one after a look-up, so a successor's refusal would leave that effect behind. That was so on 0.5.0, but the changelog sent people there. It now says to wait for the client in `attempt.blocking`.

## A request that was never built

The generated actions charged a purchase twice, and its saga ended as compensated. We suspected late answers, the addresses' windows or the pacer, which were all new. They had only moved the seed's dice.
The undo gave its refund as a stage, and the login failed. It swallowed that, and went on to ask for a charge. Any request that has failed may be sent again, and a resend is compared with the saved request.
But none had been built, so the charge passed as the action's one effect, and its success as the undo's.

| option | verdict |
| --- | --- |
| Excuse it in the test, since only one request left. | The action had asked for two, and a second never leaves. |
| List the call at once, as for any second effect. | A sound action that sends the same request again after any failure would be listed for one failed login. |
| **Fail the attempt, as one that sent nothing.** | Chosen. The next attempt builds and saves the first request, and a second is then judged as usual. |

The build before those changes failed 3 of the first 150 seeds, and the mended one fails none. The price is one retry's delay. An action with a spare way to log in must use it inside the stage. The form is new, so no released program has it.
`CallOutcomesTest.noRequestTakesThePlaceOfOneThatWasNeverBuilt` holds the rule. Skald still can't see the first request of `fetch(login).thenCompose(http)` if the login fails, since the action never asked for it.

## Stored calls

Nothing stored has changed. A call with one saved request goes on under its key. One with several effects is never run: it is listed with every key, and its bytes are kept,
so a leader of 0.5.0 can still finish it during a roll. `old-recipes-outlive-roll` shows both on real nodes, and `ReleasedDepotTest` on 0.5.0's own data.

Stripe's recipe pins `2026-08-26.dahlia`, and not the newest version. By Stripe's changelog that takes `allowed_payment_method_types`, and still takes the `payment_method_types` in bodies that the old recipe saved. No real provider was tried.

A refused action used to be forgotten at its row's due time. Parked rows are no longer read by time, and a new one is due just short of for ever, so 0.5.0 keeps it too.

## Tests and checks that the rule inverted

"The second-effect test" is `CallOutcomesTest.aSecondEffectNeverLeavesAndItsCallIsListedWithTheFirst`, which has twelve ways to ask for one.

| was | is now |
| --- | --- |
| `CallOutcomesTest`: `aRefusalOfOneKeySaysNothingOfAnother`, `aDeclineThatIsFoundInA200SaysNothingOfAnotherKey`, `chainsOfRequestsRunSideBySide`, `norWhileAnotherIsStillBeingProcessed`, `nothingNewBeginsWhileAPolledStageIsUnread`, `butNotIfItOnlyGlancesAtThatStage`, `aRequestThatSucceedsAfterItsKeyWasDeclinedStands`, `requestsThatWereTurnedAwayMayAllBeDeclinedWhenSentAgain`, and the cases of several requests in `aCallIsNotRefusedWhileAPartOfItStands` | The second-effect test. |
| `anActionWithNoReaderMayFindADeclineInA200`, `butNotIfTheRefusalMayHaveComeFromSomethingElseThatWasOpen`, `aCallIsNotRefusedWhileARequestStandsThatItsReaderAccepted`, `aDeclineMayFollowTheReaderOfTheLastRequest` | `anActionMayNotRefuseOnceItsRequestHasSucceeded`, `norWhileItIsOpen` and `anActionWithNoReaderMayFindADeclineInAnAnswerThatIsNoSuccess`. |
| `aRequestThatWasPolledCountsOnceTheActionHasReadItsStage`, `aRequestCountsIfTheActionGoesOnWithItsStageAfterATimedWait`; `MisjudgedCallsTest.aChargeCountsIfItsStageIsCombinedWithATimedWaitForIt` | `aRequestCountsHoweverTheActionTakesItsAnswerAfterATimedWait`. A late result no longer stalls: see above. |
| `blockingWorkThatALookUpHasSkippedStillStands`, `aResultMaySkipBlockingWorkUnlessThatWasAFallback`, `workThatWasDeclaredHarmlessOnlyOnceItHadBegunBarsNoRefusal` | `anAttemptThatSkipsTheEffectCanOnlyReportWhatALookUpHasFound`, `anotherAttemptMayNotMakeTheOtherKindOfEffect` and `lookUpsOfEitherKindMayComeBeforeBesideAndAfterTheEffect`. |
| The cases that resend a request which had succeeded, or refuse after a reader's own exception at a 200 | They stall, or their reader now throws. |
| `MisjudgedCallsTest`: `aFallbackIsNotSentAfterAChargeThatTheActionStoppedWaitingFor` (open), `anActionMayPauseBetweenItsRequests` | `aSpareCardIsNotChargedBesideARequestThatTheActionGaveUpOn`, now with 24 cases. |
| `HandOverInUpgradeTest` | Format 4 is no longer written. `TrailFormatsTest` reads it. |
| `SavedRequestsTest`: `requestsThatAreAskedForTogetherAreAllRepeated`, `aRequestThatIsHeldBackAfterAFailure…` | `aTestThatAwaitsAnActionWithTwoEffectsFailsWithTheMend`, `aResultThatIsHeldBackAfterAFailure…` |
| `RepeatedCallsTest`: seven tests of a coupon, a receipt or an alert beside the charge | The second-effect test. The tests of deploys stay, with the new message. |
| `anActionThatMayHaveUsedAnotherClientStaysInDoubt`, whose action also made a request | The same, with only look-ups beside its own client. |
| `aRefusedActionWithNoCallbackIsListedForTheRetentionAtMost` | `evenAfterTheRetention` |
| `GeneratedShop`, `LedgerTest` and `BystanderCallsTest` made several requests in an action | They make chains. Careless generated actions still ask for a second charge. |
| The planted `new-key-after-failure` and `new-key-before-saved-ones` | `second-effect-leaves`, `skipped-effect-is-forgotten` and `late-hand-over` |
| The checks `abandoned-request-charges-both-cards`, `last-unread-charge-outlives-refusal`, `refusal-ignores-accepted-request`, `refusal-passes-pending-request`, `refusal-forgets-blocking-work` and `result-forgets-blocking-fallback` | `second-effect-never-leaves` |
| `polled-request-stalls-saga`, `slow-warning-stalls-saga`, `harmless-work-bars-refusal` and `held-look-up-stalls-saga` | The same verdicts, with the blocking code or the confirmation as a look-up. |
| `renewed-tokens-stall-decline`, `swallowed-decline-counts-as-refund` and `ledger-through-restores` | The same verdicts, with one request. |

### An independent tester's verdict

I compared the names of the tests in five classes with 0.5.0's, and read the changes to six checks. I did not read every replacement.

- `anActionThatMayHaveUsedAnotherClientStaysInDoubt` was **not** as strict: see above. `CallOutcomesTest.aCallStaysInDoubtIfAClientOfItsOwnMayHaveActedBesideAnUnsentRequest` restores it, in three orders.
  `SimTest.waitingForAServiceThatIsNotFakedFailsWithTheCause` had failed from the same cause.
- `aRequestCountsHoweverTheActionTakesItsAnswerAfterATimedWait` is weaker on purpose: a stand-in result is now accepted, which is the limit above.
- The other tests that went need two effects in one action, or a refusal after a success. The replacements assert that these never leave, or stall.
- No seed handed a call over. `TillLoad` now does, with four ways to slip in a second charge. Seeds among the first 100 catch `second-effect-leaves`, `late-hand-over`, `hand-over-in-doubt` and the new `undo-ends-at-hand-over`.
- `chains-keep-ledger-through-roll` pays in six ways through a roll from 0.5.0, six kills and six pauses. All of its 1,637 orders ended by themselves, and agreed with the bank's ledger.
