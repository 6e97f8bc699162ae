# Deploys that lose nothing

## Problem

Two faults were reproduced on 0.1.0. Adding plan 2, with one new step, and running `skald upgrade` under load undid 82 of
1,000 purchases: a new node started plan 2, an old node lacked the handler, and a step that fails counted as refused. And
after a field had been added to a state, the old build answered 500 for those objects while `skald stalled` listed nothing.

Both have one cause. The runtime took every node to run the same code for ever, so it read "this build can't" as "the
application said no".

## Two layers

**Work that meets the wrong build waits.** This alone is safe. A failure now says whether it needs another build: a
missing handler, or any stored value that can't be read. Events, schedules and calls already waited. Steps did not.

| Option for a step | Outcome |
| --- | --- |
| Park it at its object, as events are | The saga's release would overtake it and free its fence, so releases would have to be parked too. |
| Refuse it, and have the saga free the key and send it again, as after the point of no return | An undo on the urgent lane overtakes both, finds the old key and answers "undone". The step then applies to a compensated saga. |
| Hand it back, with its message, and record nothing under its key | Chosen. An overtaking undo leaves an ordinary fence, and a saga keeps no copy of a step until it needs one. |

**New work uses only what every node has.** Waiting is not enough, since a saga's deadline is seconds and a rollout can
take hours. Each node reports the digest of its manifest with its hello, and the directory publishes the intersection. A
node's copy may be a second old, which the first layer covers.

Events for a new handler are not held back on the way up. They park for a while, which is better than failing the turn
that sends them. On the way down they would park for ever, so an announced build that lacks a handler does stop them.

## Rolling back under load

The first design only counted the running sagas of plans that the older build lacks. Under load that count is never zero.
So `skald upgrade` announces the build first, the directory includes it in the intersection, and the count drains. It does
this in two steps, because the draining sagas may need the very handlers that are leaving.

Plans and handlers are counted exactly, by paging through the five tables of pending work, and only if the build lacks
something. Migrations are judged by the highest that any node has ever reported. Counting them would mean reading every
object, so a build that was deployed and migrated nothing still needs `--force` to be rolled back.

A saga that waits for a signal does not touch its plan, so nothing listed it. A shard's build changes only with its leader,
so each shard stores the digest of the last build that looked, and a leader with another goes through its sagas once.

## Added fields

Unknown fields are found only after the ordinary read has failed, so a turn on one build pays nothing for them.

- Carrying only top-level fields would have lost a field added to a cart's lines.
- Carrying by position gives a removed item's fields to its successor.
- Carrying by the identity of the Java object misses every changed record, since records are copied to be changed.

So records are matched by value, then by place, and in a list by their first field. One case can't be decided, an item
replaced in place, and then the turn waits.

Ignoring unknown fields makes a rename dangerous: `cents` would be carried, and `balance` would start at zero. A history of
plain additions never gives a record both an unknown and a missing field, so that pair is refused. The test for this
found another hole. A read that failed fell back to showing the stored JSON, which a typed client read as zero.

A migrated record's version is its first JSON field. A version column would have touched seven kinds of row and envelope.
The price is that only a whole stored value can be migrated, which start-up checks.

## Format versions

The manifest also has the newest format that the node knows, and the agreed version is the least of them, never lowered.
A version negotiated on each connection would not do, because a batch outlives the connection and is read by every replica.
`Format` has methods rather than constants so that `FormatsTest` can compile a release with the next version from that one
file. The product has no switch for the test.

## Checked

- `DeploysTest` upgrades and rolls back under faults, and passed 300 seeds of each of its two explorations. It runs 12.
- `DeployTest` rolls real nodes to a build with a new field and plan. Every transfer must now complete, where it used to
  allow undone ones.
- Three faults were planted by hand: a missing handler counted as a refusal, plans started before every node had them, and
  a step's key freed before it is sent again. The explorations caught the first two. The third needs an undo to overtake
  the second attempt, which their 12 seeds did not bring about, so `DeferredStepTest` scripts it.
- Three nodes of the real 0.1.0 ran checkouts against a provider that failed one call in ten. They were killed with
  SIGKILL in one run and stopped in another, and then opened by this build. No acknowledged start was lost, stock, wallets
  and the provider's ledger matched, and 0.1.0 then refused the folders.
