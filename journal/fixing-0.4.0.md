# Fixing the bugs of 0.4.0

Independent testers, which are models, showed 96 bugs of 0.4.0 on real processes. Each that is fixed has [a file of its own](bugs/README.md). This page has what they share.

## Where it stands

Of those 96 checks, four still fail in the project's copies. The others have passed in one sweep of all 413 checks, at 7f19e635 and f3531eb7. One of them, `internal-version-shuts-out-signals`, [had to open its signal](bugs/client-token-forges-webhook-signal.md).
Two pass only because the harm is now listed: `restore-completes-refunded-checkout` and `restore-charges-card-and-fallback`.

| still open | why |
| --- | --- |
| `two-sound-replicas-wait`, `death-after-stall-stops-shard` | [The model](bugs/two-sound-replicas-wait.md) loses data without the wait. |
| `new-key-charged-again-after-restore` | [Nothing in the backup shows it](work-in-doubt.md). |
| `assume-lost-breaks-sagas` | No debit is repeated, and each torn saga is named, but [a lost step stays lost](bugs/assume-lost-breaks-sagas.md). |

The later finds that are open are in `checks/finds/open-bugs`.

`RecoveryDrill` takes the whole test application through a restore. It fails on 0.4.0 at seeds 89 and 103. Its first sweeps timed out, because it had found [a hang of our own making](bugs/restored-final-step-hangs-loop.md).
Seed 89 also failed with the fixes, since the drill's operator looked a charge up under its old key, where the manual says that one resolved as applied counts under the new. So that seed's failure on 0.4.0 proves less than we thought.

A sweep of 15,000 of its seeds at c6fe8d61 failed on 46, all alike. A parent was cancelled before it had children, and its entry named them with a star for each name. The drill's operator did not match a child
whose name is empty, and so has no dot before it. We mended the drill and the manual's sentence, and those seeds then passed.

## What the fixes cost

The highest rate of checkouts a second, on one machine of 32 cores, in runs that alternated with 0.4.0:

| commit | its runs | µs of CPU each | 0.4.0's runs | µs each |
| --- | --- | --- | --- | --- |
| de5ceff7 | 45,367 three times | 201 to 202 | 47,376; 49,474; 47,376 | 187 to 197 |
| 4505f9c2 | 43,444; 41,602; 39,838 | 208 to 221 | 28,170; 43,444; 33,500 | 211 to 292 |
| eaba4c68 | 43,444; 47,376; 43,444 | 194 to 215 | 45,367; 47,376; 47,376 | 191 to 201 |
| d099e6d5 | 30,720; 47,376; 45,367 | 199 to 265 | 33,500; 39,838; 47,376 | 197 to 247 |

The first row is a loss of about 4%. The second shows little: the host was contended, most of all in 0.4.0's two slow runs. Its two quietest runs, one of each commit, were equal.
The third's medians differ by 8%, but its ranges overlap. In the fourth, the host was contended for the first three runs. The last of each commit, both quiet, were 45,367 against 47,376.

## Fixes bred bugs

Fresh testers found regressions in every area whose fixes they tried, within about 25 minutes each. The suite had caught none of them. Nearly all were of two kinds.

- **A fix inferred something.** It compared plans by running their functions, took a blocked call for the cause of a death, told who refunds from a plan's shape, took a missing route for a renamed one, or guessed a key's spelling. Most of those broke twice.
- **A fix refused what had worked.** Running the same program on 0.4.0 was the quickest way to find these.

The worst, [a cluster that stopped for good](bugs/large-answers-wedge-shard.md), was found by the older checks, which we had left until last. Run all of `checks/finds` as soon as a change to the core lands.

The second wave of fixes went the same way. Testers found regressions in deleting undos, webhooks, schedules, pacing, limits, maps' keys, kept results, the sink and `assume-lost`. Twice the cure was to do less:
an undo deletes only if it is its object's last, and a schedule that is set again is replaced whole.

Deleting undos then broke a fourth time, on [a guess about an object's age](bugs/refusal-bars-deleting-undo.md), which we removed.

In the third wave, two testers did nothing but compare ordinary programs and upgrades with 0.4.0. They found 16 regressions in an hour, most in fixes that earlier testers had passed.
The worst, [a roll that undid a tenth of its sagas](bugs/passed-on-results-undo-sagas.md), came from reading results lazily to save memory. One change, sending a webhook's message as a stored value, caused five.

The fourth wave was no different. Testers found regressions in the fixes for late schedules, splits, webhooks' keys and old results, each within about ten minutes of its landing.
One [paid 428 of 3,001 payees more than once](bugs/turn-overwrites-late-firing.md) with no fault, though it had passed the suite, 3,000 seeds and eleven older checks. The simulation has no handler that sets its own time again.
Three cures were again to do less: [hold calls for less time](bugs/slow-call-undoes-others-in-split.md), [read no journal](bugs/client-key-swallows-event.md), and [judge no result by its fields](bugs/old-result-is-migrated-twice.md).

Two leads were no bugs. With 12,600 other steps on one object, earlier or later and with restarts, every saga whose undo deletes was undone in the test kit.
`--repeat` on a failed Adyen reversal sends no new one, since it repeats only a call's last action. Against the mock, the saga stayed `compensating` and was listed again.

## Leads that nobody has run

- PayPal's partial capture is `harmless`, so resolving its refund needs no `--undone`.
- Nobody has tried `--keep` on a bucket whose later backups have no code.
- A node that goes silent just before its long time-out is logged may pass a limit in flight.
- A derived `@JsonIgnore` component may be refused if its `toString` changes with use.
- Only the later of two losses that 0.4.0 recorded may be listed.
- Calls of 2 MB to three slow services finished 40 in 20 s with [their new bound](bugs/large-calls-fill-the-heap.md), against 144. That was one run.
- The history checker's `slow3` (seed 805, on three cores) has intervals out of phase, since they are still catching up. An overloaded `newsplits3` missed firings, perhaps those of late schedules that were set again.
- `slow3` and `newsplits3` (seed 311, on four cores, at 53ce1624) broke rules of timing, with timers up to 82 s late, and none of safety. Nobody has compared that with 0.4.0.
- `newchaos3` (seed 1111, at a3070f91, on three crowded cores) had intervals out of phase by a median of 259 ms, against a limit of 250. 0.4.0 passed that rule. Each ran once.
- A payment for a sale that has expired gets 410, and never its fallback. A parked callback of `turn.signal` may hold up that saga's steps on the same object.
- A signal that passes a put-off deletion may also cancel it, so that bills run on. Nodes' logs keep erased keys and the text of exceptions. A password in the `traces` URL is plain in a folder's backups.
- An accepted 412, and then a plain decline that is returned as a result, stalls. No real restore has reached a child's `RESUMED` report.
- A present `Optional` of an unwrapped record that omits every field can't be sent. `status` prints `http://` for a node that was switched to HTTPS.
