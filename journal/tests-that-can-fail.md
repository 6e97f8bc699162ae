# Tests that can fail

## The problem

Four kinds of check passed whatever happened. CI showed that the planted bugs applied, but not that they were caught. `@ExpectedToFail` took any failure for the expected one.
The property tests only ever used seed 1. And `PoisonTest` had traded its exact counts for ranges.

## Planted bugs in CI

`plant-bugs` copied the tree and ran Maven for each of 131 patches. One such build takes about 30 s of CPU, before any test.

| Option | Verdict |
| --- | --- |
| A build for each patch | Over an hour of CPU in builds alone. |
| Switches in the code | Production code would carry every bug. |
| One JVM, with a class loader for each patch | Not built. It saves only the JVM's start, since every class loads and compiles again, and a bug that spins could not be stopped. |
| Name the seed that catches each | Any change to the core changes the draws. One bug was caught by seed 3, then by none of 100, then by seed 10, on three shifts of the same code. |
| Compile only the patched files, ahead of the real classes, in a JVM for each | Chosen. Its first run took 22 minutes of CPU, on a crowded machine. |

A missing class or a broken test would count as a catch, so whatever fails is run again without the patch.
It runs after the Java suite and not beside it, since it takes every core and the tests of real nodes need theirs.

The first run caught 130. **A parcel that leaves before its commit got past 150 seeds, and past `ChannelTest`,** which commits by hand and so never meets the leader's order.
We then ran those that simulate a cluster on shifts 1 and 2 too. Each named test caught its bug every time. Nine bugs that were left to seeds were slow or rare, and now name a test.

| Bug | First failing seed, on shifts 0, 1 and 2 | Its test |
| --- | --- | --- |
| parcel-before-commit | none of 150 | new |
| inbox-mark-not-saved | 10, 44, 53 | new |
| witness-keeps-lacked-disk | 3, none of 100, 10 | existing |
| map-not-saved | 1, 49, 60 | existing |
| given-up-node-keeps-data | 3, 3, 10 | existing |
| cut-at-any-moment | 84 | existing |
| lost-parcel-numbers-reused | 24 | existing |
| lost-parcels-awaited | 10 | existing |
| release-never-leaves | 1, after 151 s | existing |

The slowest of the rest took 33 seeds, against a limit of 2,000. With three new patches, all 134 were caught on 2ac00a7c, in 16 minutes of CPU and 3.3 minutes on ten shared cores.

## Open bugs

`withExceptions = AssertionError.class` narrows little, since a failed setup is an `AssertionError` too. A pattern for the message would hold numbers that move with the draws.
So `OpenBug.expect` wraps only the last assertion, beside one for the present symptom.

Writing a symptom down showed at once that `AdmissionTest`'s was not the one that it named. It blamed pacing, and on three of six shifts some checkouts were refused or never finished.

## Fresh seeds for properties

`bin/properties` runs every test that uses `Cases`. Eight more classes, which had seeds of their own, now follow it.

In 20 runs, three failed from one mistake, in `LogRecoveryTest`'s model. The log was cleared at 7, entry 7 was written again and not synced, and a restart lost it. That is allowed, but the model
took the empty log for the later state with its entry trimmed. The rule about trimming now helps to choose the state. 75,000 fresh cases then passed.

## `PoisonTest`

Only an election makes its counts vary, so they are exact on a lone node. Three nodes keep the bound by terms.
Handlers that return late must get a core within three time-outs, and [once had no retry](bugs/late-retry-lost-with-leader.md). `LateHandlerTest` has them across a hand-over, in virtual time.

The handler that fills the heap at full speed [races the watchdog](application-mistakes.md#poison-messages), and a node that is short of CPU is known to lose. So that test asserted a speed.
It left its shard without a leader in one CI run on a crowded machine, and now runs only with `-Dskald.idleMachine=true`. Beside it, a handler takes a third of the heap at full speed and then slows down.
It is stopped by the same code, and must cost no node.

At first CI then skipped the race, and the late handlers ran only on the lone node. An independent tester judged that less strict. So they run on three nodes again, and CI runs the race last, when the machine is idle.

The whole class, race included, then passed 12 runs of 12, three at a time on four crowded cores. So we did not reproduce either failure.
