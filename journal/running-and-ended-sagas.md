# Running and ended sagas, and the last tidying before 0.6.0

## The problem

A review found that `SagaRow` had 50 fields and served running and ended sagas alike. Any method could be handed either, and about fifty tests of `ended()` stood in for a type.
Only replication asserted its invariants. The core parsed Kafka's keys, `saga` and `legacy` imported each other, many names said nothing, and the runtime had grown by 16,000 lines since 0.5.0.

## Two types

`RunningSaga` has the branches, timers and resident bookkeeping. `EndedSaga` has the result, the expiry and the kept input. `SagaRow` is their sealed parent, with what both store.

The hard part is the turn in which a saga ends. Its journal, its unused signals, its doubt and its indexes all need the last status and the branches together, and callers further up still hold the running object.

| option | verdict |
| --- | --- |
| Every method of `SagaMachine` returns the row that now stands. | Not built. It changes every entry point, and a dropped return value compiles. |
| The running object takes its last status, and points to its outcome. | Chosen. `current()` follows the pointer, and storing an ended `RunningSaga` throws. |

## What is asserted

`SagaRow.Status.become` lists a saga's transitions, and `CallState.Transition` already listed a call's. `WorkInvariant` names those two rules and four more: a saga ends with all of its work applied or with none,
a sent parcel never changes, parcels are confirmed in order, and each is handled once and in order. A breach throws before the batch is sealed, and stops the node as any other bug on a loop does.

We did not assert a branch's transitions. After a loss of writes, the reply to an undo can reach a saga that has forgotten its decision, so `CLOSED` and `TO_UNDO_AGAIN` may follow any state.
A table that allows that says little. One that forbids it would stop each leader in turn.

## How we knew that nothing changed

The simulation's trace hash covers every byte that nodes send, and so every batch. We compared it before and after the split on 100 seeds, and each later move of code on 60.

**The first comparison failed, although the tests that we had run and all 100 seeds passed.** An ended saga's status byte has a flag that says whether it had rare fields while it ran. No reader uses it.
The old code worked it out as the batch was sealed, after the saga's stall had been cleared, and the new code did so a moment before that. `EndedSaga` now keeps the same flag, and the hashes are equal.

One difference remains by design. Until its end committed, a saga still had its branches, which the search for torn sagas could see. It now loses them at once, as it always did a batch later.

| `bin/simulate --peak 3 --checkouts 20000 --events 0 --millis 15000`, on three shared cores | user CPU, in turn |
| --- | --- |
| 1b0c6babc | 115.5 s, 104.4 s, 107.8 s |
| The same, with the split, the assertions and the moves of code | 109.5 s, 101.8 s, 107.3 s |

Both do exactly the same work, on a simulated cluster that is overloaded. The figure includes the simulator, so it would hide a loss of a few percent. We did not time real nodes.

## Homes and names

- The readers that translate an old row as it is read moved beside their features. `legacy` is now only the migration, which may use any feature. `BoundariesTest` counts subpackages with their parents, so it finds such a cycle.
- `model.wire.RecordKey` holds the form of a Kafka sink's keys, for the connector and for nodes. The core still matches a sink's records under other handlers, since that must happen in the object's turn. Stored keys begin with `kafka:`, so the model must know that word.
- Thirty-six types got plainer names. A client's call is an *invocation* in the core, and the union of all schemas is no longer a *history*.
  *Round* still has four meanings: a pass of a loop, a step's repeat in the public API, a round of Raft's messages, and a pass of some pacing and placement code that others were changing.

## The size

**We missed again.** This work made the runtime larger, by the method of [the last count](size-of-the-rules.md).

| change | lines |
| --- | --- |
| Two types of saga, their views, and the assertions | +380 |
| Splitting `SagaMachine`, `Planner`, `Calls` and `Inbox` | +197 |
| Names, and the home of Kafka's keys | +76 |
| Logic that was written twice, and one unused method | −55 |
| **All** | **+598** |

Each new file costs its imports and a heading. The searches found as little as they did before.

| search | found |
| --- | --- |
| Members that no main class uses, from the class files | One dead accessor. The rest serve tests, Jackson or method handles. |
| Runs of four or more identical lines | Records' components, constructors, Jackson's required overrides, and the frozen `legacyjson` |
| Methods whose tokens are alike, with names ignored | About ten true pairs, of three to eight lines each |
| Tests of a format below 5 | All that we read are about stored data. None is kept for an old program. |
| Classes that could be records | 40, which would save about 300 lines and no logic. We left them. |

So the growth is features, and not waste. The runtime gets smaller only by the deletions that the last count lists, each of which costs users something.
