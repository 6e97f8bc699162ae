# Ordinary libraries work through an outage

## The problem

An independent tester built a ticket shop with Stripe's SDK, JDBC and gRPC. Skald treated them far worse than its own HTTP client, since it can't see what blocking code does.

| fault | what happened |
| --- | --- |
| Stripe refused connections for 26 s | All 10 buyers who timed out were charged and then refunded once it returned, and held their seats until then. |
| A fraud service was down | A step that only read held its saga's seats until the service returned. |
| A restore | 40 checkouts stalled at each of three steps, though the code had passed the call's key on. |

Only the application knows the missing facts, so it now declares them. Nothing is inferred from an exception's class.

## `NotSent`

It is one more way from `OPEN` to `UNSENT` in [the effect's states](one-effect.md). The rule that an attempt can take back only its own mark was already there, so an earlier doubt stays with no new code.
It is believed only if no effect has left by Skald's own record, so a reader that throws it changes nothing.

**The real SDK lost a refund.** Our mock took a charge, closed the connection and stopped listening. `HttpURLConnection` then sent the POST again by itself, and reported only that it could not connect.
The recipe said `NotSent`, and the saga ended `compensated` with the card charged. Setting the SDK's retries to 0 does not stop that. A fake library would never have shown it.

| option | verdict |
| --- | --- |
| Give the SDK another HTTP client in the recipe | It mends one library, for those who copy all of the recipe. Not built. |
| Tell users to set `sun.net.http.retryPost=false` | The default would stay unsafe. |
| **The node sets that property, unless it is set** | Chosen. `RealLibrariesTest` fails without it. It has no effect if the process has used that class before it starts its node. |

## Work under the call's key

`blockingUnderKey` lifts one refusal, that blocking code after a restore chooses its own keys. Such work is now held to the rules of a request, so it still waits if it follows a look-up. Nothing is stored for it.

## Reads

| option | verdict |
| --- | --- |
| Let `harmless` clear the doubt | A harmless effect is still an effect, whose key has a lifetime. The step would also need an empty undo, and would wait for an attempt in flight. |
| An option on the plan's step | A saga must be undone without its plan. A deploy that added the option would also have skipped the undos of steps that had been applied. |
| Go by the action's class in the running build | A deploy that gave it an effect would run that for sagas which will never undo it. |
| **A type of action, which is stored with the branch and the call** | Chosen. It is one bit of the branch's kind, and one status of the call's key. A build that disagrees stalls the call. |

- **A saga does not wait for a read in flight.** We first meant to find the attempt and remove it, which needs an index of attempts. The call now asks its saga whether it is still wanted, as it ends and before each attempt.
- **A read is marked like any call,** and the mark is ignored when it is read back. With no mark, a saga could drop a row whose attempt was in flight.
- **The default is stored as the step begins.** So a time-out needs no plan, and a deploy can't give two later steps different values.
- **A refusal takes no default.** "This card is stolen" must not become a score of 0.
- **A read with a default does not count in admission,** or an outage of a service that the saga can do without would refuse its starts.
- **In format 5 a saga waits at a read.** Running it as a step with an empty undo would have hidden the loss of a real undo in a forced deploy.

## What it costs

A saga of one step ran on three nodes that shared four cores of a busy machine, with one client and blocking code that returns at once. These are medians of 400, in the last two of four rounds.

| step | ms |
| --- | --- |
| `blocking` | 5.1, 4.7 |
| `blockingUnderKey` | 4.9, 4.4 |
| A read with a default | 4.1, 3.6 |

A read saves no effect, and so needs one commit less. A checkout gains a few tests of flags, and no stored byte.

## Tests

`KioskLoad` runs reads that are late, fail or never end, and payments whose attempts send nothing or lose their answers, beside every fault, deploys, splits and restores.
3 of its first 300 seeds failed. After a restore, a saga's time stands still while its call is listed, since an operator may have to resolve that. A failing read is listed too, and so held its saga for ever.
One of 1,147 fresh seeds, 640000948, ran out of events. A clock that was a day fast had rightly put a deadline off, and a read hung all that day. The lab's dead service now asks for long waits after 30 attempts.
The planted bugs `not-sent-clears-doubt` and `late-read-is-heard` show that it can fail.

`RealLibrariesTest` runs the manual's recipes on a real node, with `stripe-java` 35.0.0 and PostgreSQL 15. No real provider was tried, and nor was gRPC.

## An independent tester's review

**The property came too late for an ordinary program.** The JDK reads it when `HttpURLConnection` is first used. A `main` that asked its provider for its account, before it started its node, therefore kept the resend.
In `reads-and-outages-through-faults`, 10 of 1,307 sales ended `compensated` with the card charged. The flag is now on every command line that `skald` makes, and `skald upgrade` adds it to an older one. None of 1,401 and of 1,674 was then wrong.

**The property covers only POST.** With it set, a PUT and a DELETE were still resent, and reported as refused connections. The JDK has no switch for those, so the manual forbids `NotSent` there.
We did not tell a resend by its stack trace, which would be a guess about another library's insides.

Reads held: through splits, kills, a deploy and a restore, with each finding of `resolve`, and with one that came after the default. Two things may surprise:

- A restore gives a waiting saga five minutes more, and that holds for a read with a default too. So the read may get the answer that the lost cluster had.
- `skald upgrade` refuses to drop a read's action while an abandoned attempt is in flight.

Seed 4011296250273 had failed just before the lab's long waits were added. It passes with them, also when the operator retries the read every second.
