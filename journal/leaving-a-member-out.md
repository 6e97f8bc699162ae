# One dead host and one restart

## The problem

The [restart guard](restart-guard.md) made a restarted replica hear from both peers. Among hundreds of hosts one is always dead and
another is always restarting, so some shards always waited. On twelve machines that was a gap of 78 s, and `dead-then-restart.json` had one of 43 s.
The restarted node's one live peer can't speak for the dead one, since the restarted node and the dead one may have committed without it.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Trust the disk after a time-out | Loses writes if the disk is old. A clock would decide safety. |
| A clean stop leaves proof with the peers | Does nothing for a crash or a power cut, and the disk can still be swapped afterwards, so the proof would have to name the log's end. |
| A witness outside the shard records each member's progress | Would remove the price below, but needs a fourth node, and puts another group in the way of every change. Clusters of three would still need a second rule. |
| The two live members promise each other in memory | No change of format. But if both restart, the promise is gone, and they wait for the dead one. |
| Encode who is out in the term's number | Snapshots would carry it for free. But each change would need an election, and 0.1.0's terms would be misread. |
| Commit an entry that leaves the member out, as Kafka shrinks its in-sync set | Chosen. |

## The rules, and why they are safe

Waiting for both peers would stop a shard whenever one node is dead and another restarts. So when a follower has been silent
for about a second and a half, or less if its connection broke, the leader logs an entry that **leaves it out**. When it answers again, the leader logs one
that takes it back, as soon as the other follower has caught up from any restart of its own. A member that still answers the other follower counts as answering, so a cut link leaves nobody out. `skald status --shards` shows such a shard as, for example, "following n1 in term 4, with n3 left out".

1. A replica whose log leaves a member out ignores that member's votes and acknowledgements. It does so from the moment that
   the entry is in its log, until it knows that the member's return has committed. A member whose own log leaves it out does not campaign.
2. A replica tells a restarting peer that the third member is out only if it knows that the entry has committed, and its log holds no later return.
3. One such report is enough for the restarting replica. It gives the floor and the bar.
4. So is a report from a peer whose log is no further on than its own, if its own log would let it say that the third is out.

Call the restarting replica X, the reporter Y, and the third Z. The exclusion has committed without Z, so every later leader has
it, and needs both X and Y for an election or a commit. Only a committed return ends that, and the return needs Y, which does not hold one.
So Y has taken part in everything that X may have forgotten. If instead Y's disk is the old one, its report may be wrong, but then X's
disk is sound, and X needs no guard. Rule 4 is the same argument from the other side: if X's disk is the old one, any return that
has committed since is in Y's log, which is then further on than X's.

A member that is out is sent only committed entries. Otherwise its log could become the best of the three while it may
not campaign, and a restarted peer would wait for ever to reach it.

The last such entry is saved with each checkpoint and travels with snapshots, so both survivors can lose power together.

[Three overlaps](../docs/replication.md#which-failures-make-a-shard-wait) still make a shard wait. If it goes on, the model loses a commit in the first two (`ONE_REPORT`). In the third, the absent node could
return while another restarts from an old disk, and tell it that the first is still out. That breaks what rule 3 relies on (`EXCLUDED_VOTES` and `EXCLUDED_ACKS`).

## What we got wrong on the way

- **We first meant voters to refuse a member that is out.** A voter with an old disk has forgotten the entry. The rule belongs to the
  candidate's own log, which must hold the entry if it is to reach the bar.
- **That allowed a deadlock.** A member that is out could get entries which the leader then lost in a power cut. Its log would be the bar, and it would not campaign.
- **Letting it lead with both votes instead loses data.** Its return could commit on a late acknowledgement from a node that has since lost its disk. That node
  would then catch up only to the other's older report, and go on saying that the member is out. So a member that is out is sent only
  committed entries. All three were found by argument, and the model finds the deadlock in 107,000 states.
- **We meant to take a member back once it had caught up.** Nothing needs that: a lagging member is safe in plain Raft. Taking it back at its first answer
  shrinks the price to one round trip.
- **We meant to store the decision as a row.** Batches are numbered densely, and the leader has already numbered the next. It follows the checkpoint's header instead.
- **A restart forgets that the last entry was committed,** since the commit index is written only with the next one. An idle leader therefore adds an empty entry.

## The price

A member that is out can't stand in for another until its return has committed. If it was only paused or cut off, and a second node fails before it is
heard again, plain Raft would serve and we wait. That is why silence must last 1.5 s, unless the connection broke: a process that
has died needs both peers when it restarts anyway. An operator's `assume-lost` lifts the rule.

## Results

`dead-then-restart.json` passes, with a gap of 5.1 s on a busy machine. The node was down for 1 s of that, and healthy 4.2 s after its process
started. In `ExclusionTest` the group is level within a virtual second of the restart, from a sound, old or empty disk. 20,000 seeds of `StormTest` pass.

The whole-cluster simulation is poor at finding faults here. With a member that is out still counted, 2,500 seeds passed, because a loss needs four
faults in order. So `StormTest` checks the lemma itself: whoever says that a member is out has had a part in every commit and election.

| Planted bug | Caught by |
| --- | --- |
| `excluded-member-counts` | `ExclusionTest.nothingCommitsOnAMemberThatIsOut`, one more, and `StormTest` |
| `exclusion-proven-early` | `ExclusionTest.aRestartWaitsIfTheThirdIsNotYetOut`, one more, and `StormTest` |
| `restart-trusts-one-peer` | Those two, five of `RestartTest`, and `StormTest` |
| `read-by-earlier-answer` | `CommitTest.aDeposedLeaderConfirmsNoReadByAnEarlierAnswer`, and `StormTest` |

## The model

The first model of a move did not finish in a minute with one restart. What made it fit was starting just after the last batch is proposed, keeping a vote as one
bit, and making an election one step. With only one election it finished, but missed three of its four flaws, so a flaw now counts only if it is found within the
bounds that the correct model is checked at. Leaving a member out was also checked once with two restarts (15 million states), and once with two elections (10 million). The model found no fault in the rules. Its one counterexample was its own: a node that kept a leader's
acknowledgements across a restart. It also showed that ignoring an excluded member's acknowledgements is redundant, within its bounds, as long as that member is sent only committed entries.

By 0.6.0 the model covered these protocols, within these bounds:

| Protocol | Entries | Elections | Restarts | States |
| --- | --- | --- | --- | --- |
| Restart guard | 3 | 2 | 2 | 5.9 million |
| Leaving a member out | 4 | 1 | 1 | 1.2 million |
| The same, while both others restart | 4 | 1 | 2 | 15 million |
| Moving a follower; the leader | 3 | 2 | 1 | 4.4 million; 3.4 million |
| Moving a follower, with no founder left | 3 | 1 | 2 | 13 million |
| Splitting | 3 | 2 | 1 | 2.5 million |
| Stores and logs that go missing, and may return | 2 | 1 | 3 | 3.2 million |
| The same, beside an empty or old disk | 2 | 1 | 3 | 4.6 million |
| One such loss, with a member out; in a move | 4; 3 | 1 | 1 | 2.5 million; 1.2 million |
| Two such losses in turn, with a member out | 3 | 1 | 2 | 8.8 million |
| A tail beside elections | 3 | 2 | 1 | 1.3 million |
| A suspended leader | 3 | 2 | 1 | 3.5 million |
| Withdrawing entries, with a member out | 4 | 2 | 0 | 0.7 million |

The model is separate from the code, so it checks the rules and not the Java. It checks the protocols one at a time. It has no clocks, no snapshots, no
`assume-lost` and no queue of messages, an old disk in it holds a prefix of the present log, and states are compared by hash. The
simulation runs the real code with all of those together, but only samples its states.

Lost files are checked apart from splits, and beside only those old disks that a replica can detect. The model takes it that a replica notices each loss, and `StormTest` checks that on the real code.
