# Child sagas

## The problem

A trial marketplace could not pay 101 sellers in one saga, since a saga may make 100 calls. Its way round was an object that started a saga for each seller and counted the callbacks.
That is not atomic: the tenth payout completes, and can't be undone when the eleventh is refused.

## The rules

1. A child runs up to its point of no return, or its end, and is then *prepared*: it keeps its steps' keys, and only its parent can decide it.
2. Until then it may undo itself, which undoes the tree. The root's deadline is the only one.
3. A parent ends, and runs its own final steps, only after its children have ended.

This is the vote of a two-phase commit without its locks. Effects are visible at once, as in any saga, so a prepared child blocks only the deletion of its objects.
`Family` sends the three kinds of message, and `FamilyInbox` takes them in. They use the ordinary channels, so splits, backups and failovers needed no new code.

## Choices

None of the rejected options was built.

| chosen | rejected | why |
| --- | --- | --- |
| One branch for a step, a row for each child, and a row of counts | A branch for each child | A saga's row is logged whole in each batch that changes it. With 10,000 branches that would be about half a megabyte. |
| | Hidden sagas that each hold 100 children | Operators would see them, and a child's parent would depend on its place in the list. |
| A window of 256 | Starting all at once | 10,000 calls would queue ahead of every checkout's. |
| A child that waits or stalls leaves the window | A plain window | The 257th seller could not be signalled until another had shipped. And a final step that deletes an object could wait for a key that a sibling outside the window holds. |
| A child gets its parent's remaining time | Each child has its own deadline | The default of 30 s would let a short outage undo a payroll that was given an hour. |
| The root's deadline runs while children wait | Stopping it, as for its own waits | A child on a shard that is down would then hold the root's stock with no limit. Start-up refuses a deadline that is shorter than a wait. |
| An order follows its child's start on one lane | A fence, as for steps | Nothing has to be stored or freed. An undo still takes the urgent lane once the child has reported. |
| Ids with `~` are reserved in types that are children | In all types | That would break programs that never use children. An id that was taken before its type became a child refuses the tree. |
| No children after the point of no return | Children that start decided | A wait or a requirement in one could neither undo nor go on. A child can begin with its own point of no return. |
| A parent's shape includes its children's | Starting a child's newest version | The upgrade check then knows of children that have yet to start, with no new code. The price is a new version of the parent for each of the child. |

## What was easy to miss

- **An undo that deletes** waits for other sagas' keys on its object, but not for its own saga's. A child would have waited for its parent's key, and the parent for the child. The notice that an undo waits now spreads through the tree.
- **A restore extends deadlines lazily,** when they come. A child that started before then would have inherited the old one.
- **The simulation's first check was wrong.** It demanded that no child go forward after any has begun to undo, and failed on seed 8. Siblings run in parallel, so that holds only between the parent's stages.
- **An upgrade that removes an action** can find one child holding that action's result while a sibling waits for the upgrade. The upgrade should then time out and be refused. We left that, since letting trees use a leaving action could strand them.

## Wide steps share a window

With a window for each step, 100 children of 1,000 each had 25,600 sagas at work. Every queue was long, and admission refused other sagas' starts.

| option | outcome |
| --- | --- |
| A parent divides its window among its children | Not built. One wide child among 255 small ones would get a single place, and 100 separate roots would be as bad as before. |
| Narrow the window while the outbox is behind | Not built. That is the signal on which starts are refused, so it comes too late. |
| The wide steps on a shard divide 256 places, and each gets at least four | Chosen, in `ChildWindow`. It stores nothing, and a step that is alone is as quick as before. |

`wide-tree-shuts-out-others` ran twice for each version, side by side on four cores each. Of the single sagas, 77% and 78% were refused before, and 3% and 5% with the shared window. The tree took 15 s in place of 13.
On cores that other work crowded, the check's limit of 10% was still exceeded in three runs of five, as it was by one flat step of 20,000.

## Wide final stages

Work that depends on a final step's result can't be refused, and stalled above 10,000 pieces. `FinalPages` stores such a stage at once and runs it 1,000 pieces at a time. Asking the plan again for each page would need
no storage, but its functions need not be deterministic. One turn still writes the stage, so its 4 MiB remain a limit. Children are the way to more.

## Figures

From one run of `checks/scale/children/run`. Three nodes of 768 MiB, and a bank in Python, shared two cores of a machine whose load was about 40. Each child has a step, a call and a final step.

| children | runs | completed: median (range) | undone | slowest read of another object |
| --- | --- | --- | --- | --- |
| 1 | 50 | 20 ms (7 to 54) | 19 ms (11 to 36) | 44 ms |
| 100 | 20 | 49 ms (42 to 76) | 87 ms (59 to 139) | 50 ms |
| 10,000 | 3 | 3.9 s (3.4 to 4.2) | 6.6 s (5.5 to 7.2) | 228 ms |

The first 10,000 on cold nodes took 22 s. No node passed 509 MiB. One turn plans a step's children and another deletes their rows; we did not measure how much of the slowest read is theirs.
