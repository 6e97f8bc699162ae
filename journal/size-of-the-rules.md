# How much code the rules removed

## The problem

The runtime, which is the Java under `src/main` of `skald-core`, `skald-model` and `skald-node`, had grown from 71,000 lines in 0.3.0 to 111,422 in 0.5.0.
We meant 0.6.0's rules to shrink it, and a review of the code expected the changes below to save up to 5,267 lines.

**We missed.** At 5c9c31e6 the runtime had 112,367 lines, which is 945 more. A search for needless code then took off 27. Blank lines and comments count throughout.

## Each rule

The figures are from `git log --numstat dda9184c..5c9c31e6` on those sources. A model assigned each commit to one row by its message, and some commits do a second thing.
So the totals are exact, but the rows are not. The rules' own entries counted at other moments, and differ a little.

| rule | estimate | first commits | their lines | later mends | net |
| --- | --- | --- | --- | --- | --- |
| [One effect per action](one-effect.md) | −1,200 | ecd6a4d8 | +897 −1,489 | +460 −190 | −322 |
| [Kept answers](kept-answers.md) | −800 | 7a3d5855 | +217 −695 | +44 −42 | −476 |
| [Unreadable types](unreadable-types.md) | up to −1,317 | c5cd2b90 | +348 −643 | +15 −0 | −280 |
| [Owed occurrences](owed-occurrences.md), and no undo deletes | −750 | 6324dbb6 | +600 −863 | +322 −167 | −108 |
| [Declared webhooks](declared-webhooks.md) | −700 | 61481abf | +192 −336 | +10 −6 | −140 |
| [Declared services](declared-services.md) | growth | e9cdf125, e49a6f5a | +198 −54 | +116 −16 | +244 |
| All work in doubt is held after a loss | no saving | 5ea1b2f6 | +343 −199 | +313 −55 | +402 |
| [One release back](one-release-back.md), and format 6 | −500 | b84c4744, be1afca0, af325125, efff9e08 | +361 −290 | +84 −48 | +107 |
| [No gap is passed over](no-gap-is-passed-over.md) | a saving | ea9ecf96 | +79 −201 | +282 −133 | +27 |
| Raft: [tails](handing-over-a-tail.md) and [suspended leaders](suspended-leaders.md) | no saving | 6164e21a | +477 −57 | +12 −5 | +427 |
| **All rules** | | | +3,712 −4,827 | +1,658 −662 | **−119** |
| 23 other commits: single faults, scopes, spellings, encodings and TLS | none | | +1,415 −351 | | +1,064 |

## Why the estimates were wrong

- **They counted what goes, and not what replaces it.** The first commits deleted 4,827 lines, which is close to the estimate, and added 3,712.
  A rule needs its check, a message that gives the mend, and a way to list the work that waits.
- **A rule's first version is not its last.** The first commits saved 1,115 lines. Later mends, most of them for what independent testers found, put back 996.
  One effect per action lost almost half of its saving so.
- **Some priced a design that we did not build.** Queueing due occurrences as events would have saved 600, but lets one fire after its replacement.
  Webhooks kept their fallbacks. Unwrapped records and composite keys are refused only where they can't be read back, since clients still send both.
- **Old work outlives its code.** A call that 0.5.0 left with several requests must still be read and listed.
- **A gate is two or three lines.** Dropping the writers of format 4 saved less than format 6's tagged fields and the refusal of older nodes cost.
- **Nobody budgeted for the rest.** Raft's two changes, doubt after a loss, services' declarations and the single faults added 2,137 lines.

The rules that saved most are those that stopped a guess: at a result's type, at an action's thread, and at a mask.

## The search for needless code

We guessed that ten rules had left much behind. [As before](packages.md), they had not: each had deleted what it replaced.

| search | found |
| --- | --- |
| Methods, constructors and fields that no main class refers to, from the class files | Four methods that only tests called, with 27 lines. They are gone, and nothing died with them. |
| Fields that are written and never read | Two, which stop the compiler from dropping the reads that warm a cache |
| Parameters that a method ignores | Only those of overrides and of defaults that others override |
| Enum constants that nothing names | The two of `Field` that test tagged fields |
| Kinds of request or message that only a decoder makes | None |
| Tests of a format below 5 | All are about stored data, or refuse an old node. |
| Deprecated API | None |
| Runs of six or more like lines | 287 pairs, 257 of them alike only in shape |

The identical runs that we looked at are Jackson's required overrides, a list of whole-number classes, and copies between `json` and `legacyjson`. That package is frozen, so sharing its code would let a change to today's JSON alter how old data is read.

We kept a few more members that only tests call. `Budget.limit` and `used` are how tests see a budget, and the short forms of `HttpCaller.send` and `Limits.of` save the tests more than they cost.
The unused forms of `Fields.with` and `has` are part of the one way to add a field. The search does not find a branch that can no longer be taken.

## The larger deletions that remain

Each changes what users get. None was built. The savings are the same review's, so expect well under half of each, except where whole files go.

| deletion | lines | cost to users |
| --- | --- | --- |
| The readers of formats 1 to 3 | 3,085, measured | A store of format 5 still holds old values, which are converted as they are read. Every old cluster and backup would need a sweep with the application's classes first. A separate converter would only move the lines. |
| Learned rates and recoveries, for a declared rate and a retry budget | about 700 | Each service must declare a rate, or it is not shielded from the backlog after an outage. |
| Webhooks' fallbacks, for one keyed call to an object | under 700 | Each application writes its own refund of a payment that no saga took, which is the code that is hardest to get right. |
| The search for torn sagas, for a command that reads journals | about 600 | Nothing is listed after a loss until an operator runs it. |
| Unwrapped records and composite keys in requests and answers | up to 583, measured | Those types must become plain records, which changes the JSON that clients send and get. |
| Comparing repeats across builds, for one hash of the JSON | about 500 | A repeat that crosses a deploy which added a field may be refused as another request. Stored digests still need their reader. |
| Kafka's keys in the core, for a producer's id and sequence | about 150 | Sinks' stored positions need a migration. |

Only the first would bring the runtime under 0.5.0's size by itself. We took none, since each gives up a promise or a working program and mends no wrong answer.
