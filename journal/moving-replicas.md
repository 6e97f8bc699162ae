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
2. When A, B and D have all just answered and are close behind, it commits a **last batch**. Its row names the next
   generation, the **run** of each of the three (a random number, drawn when the replica was opened), and a **floor**,
   10,000 terms above the present one. The old group proposes, applies and reports as committed nothing after it.
3. Each old member that has applied it calls the roll of A, B and D, and **announces** the generation once all three have
   synced and applied it too, or after 400 ms if two have and [still answer](bugs/move-announced-on-dead-holder.md). Nothing else ever reveals it. When D is one of only two, D makes
   the announcement, after saving its map.
4. A node that hears of it, from anyone, **saves its map first**. Then A, B and D start a replica of the new generation on
   the log they have, and C deletes its data. One that has the last batch, and finds its own run there, is a **founder**: it
   starts at once, at the floor. Any other starts as after a restart, and so must hear from both peers.

## Why it is safe

**There is one next generation,** because the old group's log chooses it. The directory only advises, so a deposed or
mistaken directory can waste a move but not corrupt one. The simulation gives random orders on purpose.

**The old group acknowledges nothing afterwards.** The last batch is committed, so every later leader of that group has it.
B and C may go on electing leaders for as long as they are ignorant, and will add only empty entries. Those never count as
committed, so the new group can overwrite them.

**The new group has everything.** Two of its members hold the last batch before anyone may act on it, so one lost disk
leaves a copy. A founder has it, and for any other member the guard's bar is the best of its peers' logs.

**A founder has forgotten nothing.** Its run began before the last batch was proposed, so no earlier run can have voted or
acknowledged in the new group. A node that is restored from a backup has a new run, even if it then sees the move again.

**Terms don't clash.** A founder starts above the old group's terms. Any other member has heard from both peers after they
left the old group. So no empty entry from the old group can outrank a write in the new one.

**An old disk can revive an old group, but to no effect.** It must hear from both peers there. Either one answers with the
later map, or the group still holds its last batch, and can only announce the same move again. A replica of a group that has
ended is not healthy. The generation does the work of a replica id that is never used again, so a node can return to a shard
that it once left; it wipes what it finds before it learns.

## What we got wrong on the way

- We first meant to let A and B carry their "caught up" over, with no runs and no floor, so that the new group could start with any two. Then B can
  stay ignorant, elect itself with C in a high term, and later outrank the writes of A and D with an empty entry. And an A
  restored from a backup can't tell a first start of the generation from a second.
- We meant to count the learner as one of the two holders, as it stood. A learner deletes its copy when invitations stop, which would be a
  lost disk of our own making.
- A call without an idempotency key got a 503 in a move with no fault. The gateway gave up on it as soon as the map named
  another leader, a few milliseconds before the old one said that it had not taken the call. It now waits up to 500 ms.
- In a real run of 24 nodes, rebuilding a dead node stalled some shards for 3.8 s. Their new leader was the newcomer, which
  other nodes' maps did not list, so they ignored redirects to it. They had to wait for the directory, which had moved as
  well, and recorded nothing in its first 3.5 s. A member that redirects now sends its map too, and a new directory records at
  once. The seeds could not see this, as they check no times. Afterwards, a run of 6 nodes that killed a founder,
  rebuilt it and restarted all the others had no gap over 421 ms.

## The window that was left open

At first there were no founders. The announcement waited for A and B, and the new group for all three, so a member that died
in those 15 to 50 ms stalled the shard until it returned or an operator gave it up. A test that killed a second node soon
after a rebuild fell into that on one seed of four. The seeds never showed it, because every node in them comes back.

| Way to close it | Verdict |
|---|---|
| Give a silent member up after a time-out, as an operator would | Unsafe if one of the other two has an old disk, which is why it takes an operator. |
| Call the move off | Only the leader that proposed the last batch knows that nobody has announced it, so this fails when that leader is the one that dies. |
| Become a founder only after waiting in vain for the third | Keeps the usual terms small, but the rule would then run almost only in an emergency. |
| Founders, in every move | Chosen. |

Runs and a floor were the whole plan. Working through it showed three more needs. An ignorant B would have *committed* the old
group's empty entries, at indexes where A and D had real ones. With B dead, D has to count as a holder, but a learner deletes
its copy at a restart unless its saved map says otherwise. And a member whose map is damaged would bring the new group's terms
into the old one, so a replica falls silent in an ended group once its term reaches the floor.

## What each part is worth

Two in five seeds move replicas. Faults are aimed at the last batch, and at the moment of the announcement. In 16
of the first 500 seeds a move was announced with only two holders, in 5 of them by the newcomer.
`MovingTest.aMoveHealsUnaidedWheneverOneNodeDies` cuts the power of each of the four nodes at 60 moments, and requires a
write within 2 s. Each part below was removed in turn.

| Part removed | Caught by, in `MovingTest` |
|---|---|
| Waiting for two holders | `theNextGroupWaitsUntilTwoOfItsMembersHoldTheLog`, and two others. Also seed 1,133, where 97,000 seeds had missed the earlier form of this bug. |
| Checking the run | `aFounderWithAnOldDiskDoesNotFoundTheGroupAgain` |
| Committing nothing after the last batch | The same. 2,500 seeds missed it. |
| The floor | `electionsInTheOldGroupDoNotOutrankTheNewOnesWrites`. Its first two versions passed without the floor, because the old group was not as ignorant as intended. 2,500 seeds missed it. |

No test removes the newcomer's saving of its map, or the silence at the floor. They rest on the argument.

## The price, and what is left

Each move adds 10,000 to the shard's term, so a shard can move about 200,000 times. The floor assumes that the old group does
not hold 10,000 elections without committing an entry, which at its back-off would take about nine hours.

Two faults can still stall a move: a member that restarts or misses the last batch is no founder, and waits if another is
dead. That is the guard's usual price. `MovingTest.anOperatorsWordEndsAMoveThatWaitsForALostNode` loses each of the four nodes for
good while others restart, at 120 moments, and requires that one `assume-lost` is enough. At first it was not: a restarted newcomer has no
replica until it is invited again, so it missed the word, and then waited for the lost node in the next group. The word now also covers replicas
opened in the next minute, unless that node speaks.

The argument assumes that a node with a lost disk relearns the map before the next disk is lost, as it must its log. A
gap remains in theory: if A forgets a vote in the old group's last moments, C may hold an empty entry in a term that the new
group uses again. That matters only if a backup of C from those moments later becomes a member without being wiped.
Another needs a node with a damaged map, both of its old peers still ignorant, and one of them restarting while the node
replays its log: that peer would learn a term of the new group.
