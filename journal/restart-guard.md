# The restart guard

Raft assumes that a replica remembers its votes and its acknowledgements. A node restored from a backup, or given an
empty disk, has forgotten some, and can't tell. In the [library comparison](replication-library.md), unguarded old disks
made replicas diverge in 4,829 of 10,000 seeds.

## Options

| Option | Verdict |
|---|---|
| Trust the disk unless it is empty | Misses a restored backup |
| Rejoin under a new identity | Needs a membership change, and so a majority, for every restart; three restarts at once have none |
| Neither vote nor stand until an entry carrying this boot's nonce commits | The first plan. A close variant was safe in the comparison (0 of 10,000 seeds), but it needs a live leader, so restarts of two or three need a second rule, and the log needs a new kind of entry |
| Ask both peers, and vote as if holding the better of their logs | Chosen: one rule for any number of restarts, and nothing new on disk |

## The rule

Every start is treated as a start from an old disk. The replica sends both peers a probe with a random nonce, and takes no
part in Raft until both have reported their term and where their log ends. Peers answer in any state. One that is still
replaying its log gives an upper bound.

- The **floor** is the highest of the three terms. The replica moves to it, and never votes at or below it.
- The **bar** is the greater of the peers' positions, taking for each peer the least it has reported since this start.
- Until its own synced log reaches the bar, the replica doesn't stand, and votes only for logs that reach it. It may
  acknowledge appends. An empty log never stands.

## Why it is safe

Assume that only one disk at a time goes back, and that it catches up before the next does.

**Forgotten votes.** A candidate syncs its term before it asks, so any term in which this replica voted for a peer is at
most the floor. If it won a term itself, the peer that voted has that term. So it never votes twice where it matters, and
never helps a leader from before a vote that it has forgotten.

**Forgotten acknowledgements.** Suppose an entry commits on the strength of this replica's earlier run, even by an
acknowledgement that arrives after the restart. If this replica led, a follower had synced the entry before the restart.
If it followed, the leader had the entry before the restart, and synced it before committing. Either way one peer has held
it from before the first probe, so all its reports reach the entry, and so does the bar. Voting as if its log were the bar
is then at least as strict as the vote it would have cast with its memory intact.

**All three restart.** Each hears the other two. The best log reaches its own bar and everyone else's, so it stands and
wins.

## What we got wrong on the way

It is tempting to commit once both followers have synced, without waiting for a slow leader's disk. Raft allows that, but
with this guard it loses data. Follower A syncs an entry, acknowledges and loses its disk. B reports to A before the entry
reaches it, then syncs and acknowledges. The leader commits, loses power before its own sync, and reports a shorter log.
A's bar is now below the entry, and A and the old leader can elect each other. We found this by argument before building
it. A commit always includes the leader's own sync.

## What each part is worth

Seeds of `StormTest`, with one part removed:

| Setup | Seeds | Broke a promise | Did not recover |
|---|---|---|---|
| As built | 30,000 | 0 | 0 |
| No bar | 2,000 | 1,148 | 0 |
| The first report stands, instead of the least | 2,000 | 0 | 54 |
| No floor | 2,000 | 0 | 0 |

The first report can name entries that the peer never synced and then lost, which leaves a bar that nobody can reach.
Random faults did not show the need for the floor, since a deposed leader has under a second in which to meet the old
disk. `RestartTest.anOldDiskDoesNotHelpADeposedLeaderCommit` arranges that meeting, and diverges without the floor.

## The price

[Leaving a member out](leaving-a-member-out.md) has since removed most of it.

A replica that restarts while a peer is down waits for that peer, even if its own disk is sound, and the shard is then
unavailable. If the peer won't return, an operator says so. It then counts as having reported an empty log, and the floor
jumps by 1,000 terms to pass any that it may have used. That is safe if the two remaining disks are sound. If one of them
is also old, commits can be lost, which is why it takes an operator.
