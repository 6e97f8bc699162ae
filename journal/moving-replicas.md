# Moving a replica

A move must lose nothing while any one disk goes back in time, and [the restart guard](restart-guard.md) makes that hard.
The guard asks "both peers" what they hold. If membership changes, an old disk has an old idea of who its peers are.

## Options

Only the last was built. The others were ruled out by argument.

| Option | Verdict |
|---|---|
| MicroRaft's changes, one member at a time | The first plan. It passes through groups of four, and a membership that is in force before it commits and can be rolled back. The guard would have to hear from a quorum of every membership that an old disk may have missed. While a dead node is replaced, it could never hear from all. The majority clock would need a rule for four too. |
| The directory names the next three members, and they restart | No entry is needed, since any majority of the old group includes one of the two that stay. But an entry can be on the leaver and just one of them. If that disk is then lost, so is an acknowledged write. |
| End the group with a last entry, and start another on the same log | Chosen. Every group has three fixed members, so the guard, the clock and the use of MicroRaft stay exactly as they were. |

## The rule

A shard's groups are numbered by *generation*. Every replication frame carries it, and a frame of another generation is
answered with the receiver's map. To replace C with D, keeping A and B:

1. The leader also sends its log to D, a **learner** that counts for nothing. This only shortens the pause.
2. When A, B and D have all just answered and are close behind, it commits a **last batch**, with a row that names the next
   generation. Any leader whose state has that row proposes nothing more.
3. Once A and B have both synced its whole log, that leader **announces** the generation. Nothing else ever reveals it.
4. A node that hears of it, from anyone, **saves its map first**. Then A, B and D start a replica of the new generation on
   the log they have, exactly as after a restart, and C deletes its data.

## Why it is safe

**There is one next generation,** because the old group's log chooses it. The directory only advises, so a deposed or
mistaken directory can waste a move but not corrupt one. The simulation gives random orders on purpose.

**The old group acknowledges nothing afterwards.** The last batch is committed, so every later leader of that group has it.
B and C may go on electing leaders for as long as they are ignorant, and will add only empty entries.

**The new group has everything.** A and B both hold the last batch before anyone may act on it, so one lost disk leaves a
copy. The guard then does the rest: each member hears both peers, and the bar is the best of their logs.

**Terms don't clash.** A member reports only after it has left the old group, and the floor is the highest term reported. So
no empty entry from the old group can outrank a write in the new one.

**An old disk can't revive an old group.** A generation starts only when all three members have reported in it, and so have
saved it. Two of them were in the generation before. A replica that wakes in that one must hear both peers there, and at
least one answers with the later map instead. The saved map is the tombstone. The generation does the work of a replica id
that is never used again, so a node can return to a shard that it once left; it wipes what it finds before it learns.

## What we got wrong on the way

- We first meant to let A and B carry their "caught up" over, so that the new group could start with any two. Then B can
  stay ignorant, elect itself with C in a high term, and later outrank the writes of A and D with an empty entry. And an A
  restored from a backup can't tell a first start of the generation from a second.
- We meant to count the learner as one of the two holders. A learner deletes its copy when invitations stop, which would be a
  lost disk of our own making.
- A call without an idempotency key got a 503 in a move with no fault. The gateway gave up on it as soon as the map named
  another leader, a few milliseconds before the old one said that it had not taken the call. It now waits up to 500 ms.
- In a real run of 24 nodes, rebuilding a dead node stalled some shards for 3.8 s. Their new leader was the newcomer, which
  other nodes' maps did not list, so they ignored redirects to it. They had to wait for the directory, which had moved as
  well, and recorded nothing in its first 3.5 s. A member that redirects now sends its map too, and a new directory records at
  once. The seeds could not see this, as they check no times. Afterwards, a run of 6 nodes that killed a founder,
  rebuilt it and restarted all the others had no gap over 421 ms.

## What each part is worth

Two in five seeds move replicas. A third of the changes are followed within 16 ms by a fault on one of the shard's nodes.

| Part removed | Caught |
|---|---|
| Waiting for A and B before announcing | By 2 seeds of 3,000 with the fault `LOPSIDED_MOVE`, and by none of 97,000 without. By `MovingTest.theNextGroupWaitsUntilBothThatStayHoldTheLog` |
| Reading the saved map at a start | By a seed under 200 |
| Stopping after the last batch | Not in 4,000 seeds. `MovingTest.theOldGroupAcknowledgesNothingOnceTheNextIsAnnounced` arranges it. |
| Checking a frame's generation | Not in 4,000 seeds. `MovingTest.aReplicaOfTheOldGroupDoesNotCountForTheNext` arranges it. |

## The price, and what is left

From the last batch until the new group's reports are in, the shard needs all of A, B and D. That is two commits, a saved map
and a round of probes: about 15 virtual milliseconds on calm disks. If one of them dies just then, the shard waits for it,
or for an operator's `assume-lost`, as it does when a replica restarts beside a dead peer. Asking that all three have
answered in the last 30 ms keeps a node that is already dead out of this window. It is no theory: a test that killed a
second node within 50 ms of the last rebuild's announcement fell into it on one seed of four.

The window could be closed. The last batch would carry each member's boot nonce, so that one which has not restarted can skip
the guard, and a first term far above the old group's. That weakens the tombstone argument, and has not been tried.

The argument assumes that a node with a lost disk relearns the map before the next disk is lost, as it must its log. A
gap remains in theory: if A forgets a vote in the old group's last moments, C may hold an empty entry in a term that the new
group uses again. That matters only if a backup of C from those moments later becomes a member without being wiped.
