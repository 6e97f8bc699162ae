# The loop of an edit, and CI's share of the long checks

## One test after one edit

`bin/test` deleted every class and ran Error Prone again, even for one test. A review stopped it after 15 minutes on five shared cores.
Each time below is one run on eight shared cores, from touching a file in the core until the simulation's tests could start.

| option | time | verdict |
| --- | --- | --- |
| Maven's own detection of changes | 30 s | It compiles the whole module, and every module above it: 1,140 files. |
| `useIncrementalCompilation=false` | 3 s | It compiles only the edited file, so its users stay stale and fail at run time. |
| **That, after deleting each class file that names a changed class** | 4 s for `Leader`, with 7 files; 8 s for `Rows`, with 150 | Chosen, as `bin/incremental`. |

A class file's constant pool names the owner of each member that it uses, and of each constant that was copied into it. So one `grep` finds the users. Searching the sources
would miss a chained call, which names no type. One case escapes: a call to an inherited method, through a subclass that has not changed. Plain `bin/test` still builds from nothing, so CI sees that.

## What CI runs

CI ran one of 433 checks on real nodes, no fresh seed and no recorded history, though those had found the worst regressions.

- **The commit's hash chooses the share.** A choice by the clock would fail a commit on one run and pass it on the next.
- **Twelve checks, from a list.** The whole set took about 50 minutes, eight at a time, on a crowded machine. Many checks need an earlier release, a Kafka broker, a bucket or a loop device, and some choose their case at random.
  `checks/finds/quick` holds the others that passed within a minute on that machine.
- **The checks and the history come in a stage of their own,** because they judge by the clock. On one run they took 75 s and 191 s. The 1,000 seeds took 204 s on three threads, beside the first stage.

## The history checker's gaps

The checker noticed a dropped occurrence only if its schedule was replaced over 5 s after the last healing. So it passed three runs in which a slow clock lost some.
It now judges each replacement by that turn's own time, sets the same event again in half of them, and checks the order of an object's schedules.
An occurrence that has thrown may be passed, and the record does not show throws. So only half of the objects' firings ever throw, and order is judged on the others.

| scenario, seed 90118 | replacements that left a due occurrence unfired |
| --- | --- |
| `stepped3` on 0.5.0, with right clocks | 5 of 462 |
| `clock3` on 0.5.0 | 203 of 646 |
| `clock3` with [the new rule](owed-occurrences.md) | 0 of 537 |

The count for 0.5.0 includes a few occurrences that it fired after the turn, as it was allowed to for the same event.

## A fixture that was not what it seemed

The depot, which is 0.5.0's data, was meant to hold a call with two requests. The first one that we wrote gave both the same key, so 0.5.0 stalled it before the second, and its test passed.
Only the mock's ledger showed that the second request was missing. Read what a fixture holds before you freeze it.
