# Deleting an object that a saga holds

## The problem

A checkout debits a wallet. The customer closes the wallet and is paid what is left. The checkout is then undone, and its
undo ran on the initial state: it credited a wallet that no longer existed, or the next owner's. The saga said `compensated`,
and the customer was short. The manual told applications to count the work under way themselves, and the bank example did.
Six of `DeletionTest`'s first nine cases failed before the change, the one under faults at its first seed.

## Options

| option | verdict |
| --- | --- |
| Skip the undo, since its step's effect went with the object | The deleting turn has already acted on that effect, so the money is still lost. An undo's messages would be lost too. |
| Delete later, when the sagas have ended | It erases the undo's effect, and every write acknowledged in between. |
| Stall the saga | It could never end, as no command skips an undo. |
| Refuse the deletion for good (422) | We had rejected this once: a key is released a moment after its saga ends, so it would fail at random. |
| Discard the deleting turn and put it off | Chosen. A client gets 429, which every client repeats, and other turns are retried as failures are. The handler runs again on the state that the undo left. |

## Knowing who holds an object

A count in the object's row would cost every step a second write of that row, at its release. Instead the step's record names
its object, and the leader counts records by their object's hash in a fixed array. A deletion whose count is zero asks nothing more.
Otherwise it scans that hash's records. Work that deletes nothing pays for the object's name in each record, and for one increment.

## Waits that would never end

Each of these would have deadlocked the first design, and has a test.

| case | answer |
| --- | --- |
| A saga freezes an object, and deletes it after its point of no return | It releases its steps at that point, not at its end. Later steps say that they can't be undone, and hold nothing. |
| Two such sagas on one object | The same. |
| A saga's later undo deletes while its earlier step stands, or two sagas' undos both delete | The undo goes ahead without its deletion, and the last one decides. |
| Two sagas' undos delete two objects in opposite orders | A saga that waits tells the objects of its other steps, and no undo waits for those. We first left this as too rare, but nothing could have ended it. |

Callbacks hold nothing. One that waited to delete would be parked ahead of the callback that it waited for.

## An undo may not delete

The last two rows above were mended four more times, and still lost deletions: an undo that was denied its deletion had often reversed nothing, and misled the next.
Nothing can tell what such an undo meant. So `turn.delete()` now fails an undo, even if the handler catches that. The undo sends its object an event, whose deletion already waits
for every saga and then decides afresh. Each undo runs once and whole, and none waits for another.

| option | verdict |
| --- | --- |
| Give undos a `Turn` without `delete`, so that the compiler refuses | Every step of every application would have to change its signature, and so would each helper that both directions share. |
| Search the bytecode at start-up | It would refuse a shared helper that an undo never takes that way, and miss a call through an interface. |
| A type declares when it is empty, and Skald deletes it | A new concept, for what six lines of the application do. |
| **Fail the undo, with the mend in its reason** | Chosen. The saga is listed, changes nothing, and goes on after a deploy. The test kit shows the same reason. |

That deleted `Undos`, the notices between waiting sagas and their trees, and the journal number in each step's record. Those notices are still decoded, and ignored.
A step that 0.5.0 marked to run again reads as closed, since its saga has been told that it is undone. Its object stays listed as `reconcile-deletion`.

| inverted | replacement |
| --- | --- |
| 18 tests of `DeletionTest` whose undos deleted, one of them an open bug | The same histories with the event, which must end with the right coins, the purse deleted or kept, and nothing listed. `anUndoThatDeletesChangesNothingAndIsListedWithItsMend` is the refusal. |
| `ChildSagasTest.anUndoThatDeletes*`, and the planted bug `child-waits-for-own-tree` | `aDeletionThatAnUndoSendsDoesNotHoldUpItsOwnTree`, and the planted bug `undo-deletes` |
| The checks `changed-state-counts-as-unchanged`, `deleting-undo-breaks-order-of-undos`, `deleting-undos-take-turns-slowly`, `deletion-erases-undos-refund`, `overruled-deletion-skips-undo`, `refusal-bars-deleting-undo`, `rehearsed-undo-stalls-saga`, `second-sign-up-leaves-minus-one`, `skipped-undo-makes-last-one-delete`, `undone-subscription-goes-on-billing` and `upgrade-bars-deleting-undo` | `deleting-undo-waits-for-its-mend` begins such sagas on 0.5.0. It demands the listing, and after a deploy the exact points of each member. Several of the old ones accepted a wrong state if it was listed. |

An independent tester compared these replacements with what they replace, and found them at least as strict: each demands exact coins and an empty listing, where several had accepted a listed wrong state.
