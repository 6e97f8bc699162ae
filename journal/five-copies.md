# Five copies: the rules

The rules came before the code, which [has an entry of its own](five-copies-built.md). This one gives the rules that a shard needs in groups of four and five, and what [a Spin model](../simulation/model/five-copies/group.pml) showed about them.

**The problem.** With three copies, a shard stops if two hosts die, or if one dies while another restarts, and [no rule can end those waits](bugs/two-sound-replicas-wait.md).
Five copies can. But [the restart guard](restart-guard.md) asks "both peers", and its obvious extension, three reports of four, loses commits.
An earlier model of five had no moves, groups of four, lost files or falling bars, and did not look for waits that never end.

## The rules

A group has n = 3, 4 or 5 members, and its quorum q is 2, 3 or 3. Four is only a passing size. Groups of four and five bear **two bad disks** at once, whether old, empty or without a store. A disk is bad until its replica has caught up.

### Quorums and members that are out

1. A commit needs the leader's own sync and q − 1 followers that count. An election needs q − 1 votes that count. Pre-votes, reads and a leader's check of its majority follow suit, but are not modelled.
2. Up to n − q members may be out. Each `Exclusion` entry names the whole set, and differs from the last by one member. The leader logs one only when the last has committed, and so has an entry of its own term. A new generation starts with nobody out.
3. A log **counts** a member only if its last committed set and every later set leave that member in. A member that its own log does not count does not campaign. A leader sends such a member only committed entries.
4. A log **proves** a member out only if all of those sets leave it out. No replica says so of itself, and one without its store proves nothing.
5. The leader leaves out a member that does not answer appends, if q members that count have caught up, itself included. Answering probes is not enough. It takes one back when that answers, [on the same condition](bugs/long-copy-keeps-member-out.md).

### The guard

A report gives its sender's term, the end of its log, whom that log proves out, and its **run**, a random number drawn when the replica starts in this generation. It also has three flags: the run has caught up; it is **lost**, which means that it is rebuilding or began empty, and has not caught up; and it is without its store.

6. A replica asks in **rounds**, each under a new nonce, until it has caught up. It drops reports with another nonce. Within a round it may ask a peer again, and it may begin a new round at any time.
7. **The second round.** If n > 3, and a report is from a run that has not caught up, and that run is new to this replica, it notes the run and begins a new round. It keeps that one report and its floor, and forgets all other reports.
8. **Proofs come from the best log.** Of this round's reports from replicas that have their stores, take those with the best log. The members that any of them proves out are excused. If the replica's own log is at least as good, it may use its own proof instead.
9. **A round ends when every peer that is not excused has reported in it.** There are two more conditions. If the replica is lost, at most q − 2 of those peers may be lost too. If it is without its store, the best report must reach its last known commit.
10. When its first round ends, the replica joins. Its floor is the highest term that it has or has heard, and its bar is the best log of that round. Both work as they do today.
11. **The bar falls only when a whole later round ends,** to that round's best log. It never falls because one peer reports less.

A lost store's [tail](handing-over-a-tail.md) and a leader's [withdrawal of its entries](suspended-leaders.md) need no change. With two bad disks of five, a third disk has every commit, so the tail is a second line of defence.

### Changing size

12. The next group is any live members, plus at most one newcomer. With two dead, a shard goes to four and then to five. Only [a group of three that grows](bugs/growth-loses-zone-tolerance.md) takes two newcomers at once. Every change of the set is a new generation, even one that only drops a member.
13. The next group is announced when **its own quorum** holds the last batch. As today, the announcer first waits a while for all, and a newcomer counts only by saving its map and announcing. Founders and the gap in terms stay as they are.
14. A move between three and four bears **one** bad disk. Growth bears a second only once every member has saved the new map.

### Why they are safe

A forgotten promise was made to a leader or a candidate. Only a member that is not out can be either, and all of those are heard. So the floor and the bar cover the promise, even if its quorum is still forming.
If that leader has lost its disk too, a third and sound member has whatever it committed. Rule 7 has that member asked after the leader's restart.
A committed return is on three disks, so one is sound, and the best log has it.

### What serves

| faults | a group of five | a group of four |
| --- | --- | --- |
| One host dies, stalls, restarts or is wiped | Serves | Serves |
| Any two do, in any overlap | Serves, and heals if they return | Waits until both run, or one is already out and the other runs. It then heals, even if both were wiped. |
| As many as may be are out and dead, and the rest restart, two with bad disks | Serves once the rest run | The same |
| All restart, two with bad disks | Serves once all run | The same |
| Three have lost their data, and know it | May wait, and elects no leader that lacks a commit | The same |

So a shard is no more available while it has four copies than with three. The planner should finish a group of four before it begins another, and a deploy should wait for it.

## What each rule is worth

Each flaw breaks one rule, and Spin must find it within bounds at which the sound model passes. L leads, and the other letters are followers.
`simulation/model/five-copies/check NAME` prints the steps that it finds in the search of that name. They are longer than these, which leave out idle steps. Those for `FIRST_VOTE_WINS`, `ANY_LOST_PEERS`, `NO_PROOFS` and `DEAD_BLOCK_RETURN` are by argument, and Spin's may differ.

| flaw | rule | search | counterexample |
| --- | --- | --- | --- |
| `COMMIT_ON_TWO` | 1 | `one-old` | L commits with A. The other three can elect a leader without the entry. No fault is needed. |
| `FIRST_VOTE_WINS` | 1 | `one-old` | A wins with B's vote, while L commits with the other two. |
| `THREE_REPORTS` | 9 | `one-old` | A acknowledges an entry, goes back, and hears B, C and D, which lack it. B takes it, and L commits, counting A. A, C and D can elect. |
| `WITH_LEADER`: three, one from the leader | 9 | `one-old` | A votes for D in term 2, goes back, and hears L, B and C, all in term 1. C's vote elects D. L commits in term 1 with A and B. |
| `NO_SECOND_ROUND` | 7 | `two-old` | A acknowledges, goes back, and hears B. B takes the entry, L commits, and L goes back. A hears L, C and D. It has heard all four, and none had the entry. |
| `LEAST_OF_EACH`: today's falling bar | 11 | `two-old` | A acknowledges, goes back, and hears all four, of which only L has the entry. B takes it, L commits and goes back. L reports less, and A's bar falls. |
| `NO_BAR`, `NO_FLOOR` | 10 | `one-old` | As with three. |
| `ONE_PROOF`: today's one report | 9 | `one-out` | D is out. L commits with A and B, which both go back, and go by C alone. |
| `ANY_PROOF` | 8 | `long-two-out` | C and D are out. C returns, and L commits an entry with A and C. L and A go back to before the return. Each proves C out to the other, and hears only B besides. |
| `OWN_PROOF_ALONE` | 8 | `long-two-out` | The same, but each goes by its own old log. |
| `LOGGED_PROOF` | 4 | `leaving-out` | L logs that D is out while D campaigns. A votes for D, goes back, and does not ask D. D wins, and L commits with A. |
| `OUT_COUNTS` | 3 | `two-out` | L commits with the two that are out, goes back, and does not ask them. |
| `ANY_LOST_PEERS` | 9 | `three-lost-of-4` | The three that hold a commit are wiped, and go by each other. This is past the budget, but should be a wait. |
| `TWO_HOLDERS`: today's announcement | 13 | `after-5-to-4` | L, A and the leaver hold the last batch. The move is announced, the leaver deletes its copy, and L and A are wiped. |
| `ANY_FOUNDER` | 13 | `4-to-3` | A founder commits in the new group, goes back, and founds it again. |
| `EARLY_BUDGET` | 14 | `3-to-4` | The move is announced, but the old group has not heard. Two of its three are wiped, and it can elect a leader that lacks the last batch. |

These flaws lose nothing, but wait for ever:

| flaw | rule | search | counterexample |
| --- | --- | --- | --- |
| `NO_PROOFS` | 8 | `heal-two-wiped` | One host is dead, and another restarts. |
| `DEAD_BLOCK_RETURN`: today's `needsProof` | 5 | `heal-two-wiped` | Two are out, and one is dead. It never catches up, so the other is never taken back. |
| `NO_LOST_PEERS`: today's "only sound peers" | 9 | `heal-four` | Two of four are lost. Each waits until the other is sound or out, and the other two are no quorum to leave one out. |
| `STORELESS_IS_BEST` | 8 | `heal-two-out` | Two are out and dead. L and A hold an uncommitted entry, and lose their stores. Each finds the other's log the best, and that proves nothing. |
| `BAR_NEVER_FALLS` | 11 | `heal-two-out` | Two are out and dead. A's bar is an uncommitted entry that L then clears. No log reaches it, and every election needs A. |

## What was searched

Each of these searches was exhaustive, and found no error. CI runs the quick tier, which took 88 s on three cores. `simulation/model/five-copies/check large` runs the rest.
The bounds are the entries in a log, the elections and the restarts in a run, and the disks that are bad at a time. A flaw's number is the states searched before it failed.

| quick search | copies | bounds | with | states | flaws found |
| --- | --- | --- | --- | --- | --- |
| `5-to-4` | 5 to 4 | 2, 0, 1, 1 |  | 20,679 |  |
| `clean-stop` | 3 | 3, 0, 3, 1 | One witness; members left out and taken back | 171,250 | `RECORD_AT_BOTH` 13,494; `RECORD_ON_DISK` 237,330; `WITNESS_OUT` 94,568; `LATE_RECORD` 34,083; `ANY_WITNESS_RUN` 708,331 |
| `heal-clean-stop` | 3 | 3, 1, 1, 1 | One clean stop; any node but its witness may die | 11,595 | `WITNESS_DIES` 16 |
| `one-out` | 5 | 2, 0, 2, 2 | Members left out and taken back; one out at first | 679,835 | `ONE_PROOF` 86,514 |
| `heal-two-wiped` | 5 | 2, 0, 2, 2 | Only lost data; members left out and taken back; faults on 2, of which up to 2 may die | 194,305 | `NO_PROOFS` 23; `DEAD_BLOCK_RETURN` 23 |
| `heal-one-restart` | 5 | 2, 0, 1, 1 | Lost data too; members left out and taken back; faults on 2, of which up to 2 may die | 12,183 |  |
| `three-lost-of-4` | 4 | 2, 0, 3, 3 | Only lost data | 687,125 | `ANY_LOST_PEERS` 447,515 |
| `3-to-4` | 3 to 4 | 3, 0, 2, 2 |  | 743,220 | `EARLY_BUDGET` 656,375 |
| `leaving-out` | 5 | 2, 1, 1, 1 | Members left out and taken back | 301,595 | `LOGGED_PROOF` 109,025 |
| `two-out` | 5 | 2, 0, 2, 2 | Members left out and taken back; two out at first | 377,331 | `OUT_COUNTS` 31,753 |
| `falling-bars` | 5 | 2, 0, 2, 2 | Falling bars | 199,503 |  |
| `two-old` | 5 | 2, 0, 2, 2 |  | 30,085 | `NO_SECOND_ROUND` 19,692; `LEAST_OF_EACH` 103,799 |
| `4-to-3` | 4 to 3 | 3, 1, 1, 1 |  | 488,965 | `ANY_FOUNDER` 344,208 |
| `one-old` | 5 | 2, 1, 1, 1 |  | 37,258 | `COMMIT_ON_TWO` 1,973; `FIRST_VOTE_WINS` 2,363; `THREE_REPORTS` 9,126; `WITH_LEADER` 15,892; `NO_BAR` 9,260; `NO_FLOOR` 15,442 |
| `heal-four` | 4 | 2, 0, 2, 2 | Lost data too; members left out and taken back; faults on 4, of which all return | 146,951 | `NO_LOST_PEERS` 47,709 |
| `heal-two-out` | 5 | 2, 0, 2, 2 | Lost data too; two out at first; those stay dead; faults on 3, of which all return | 6,372 | `BAR_NEVER_FALLS` 926; `STORELESS_IS_BEST` 5,589 |
| `heal-4-to-5-two-bad` | 4 to 5 | 2, 0, 2, 2 | Faults on 2, of which all return | 159,064 |  |

| large search | copies | bounds | with | states | flaws found |
| --- | --- | --- | --- | --- | --- |
| `long-three-lost` | 5 | 2, 0, 3, 3 | Only lost data | 12,724,094 |  |
| `long-two-out` | 5 | 3, 0, 2, 2 | Members left out and taken back; two out at first | 15,367,714 | `ANY_PROOF` 10,940,926; `OWN_PROOF_ALONE` 8,930,137 |
| `long-leaving-out` | 5 | 3, 1, 1, 1 | Members left out and taken back | 15,255,695 |  |
| `long-two-dead-to-4` | 5 to 4 | 2, 0, 2, 2 | Two out at first | 7,020,648 |  |
| `two-dead-to-4-elect` | 5 to 4 | 3, 1, 1, 1 | Two out at first | 5,325,019 |  |
| `heal-elect` | 5 | 2, 1, 1, 1 | Lost data too; members left out and taken back; faults on 2, of which up to 2 may die | 2,868,502 |  |
| `long-two-old` | 5 | 2, 1, 2, 2 |  | 5,311,185 |  |
| `5-to-4-elect` | 5 to 4 | 3, 1, 1, 1 |  | 5,592,613 |  |
| `heal-5-to-4` | 5 to 4 | 3, 1, 1, 1 | Faults on 1, which may die | 2,622,109 |  |
| `long-clean-stop` | 3 | 3, 1, 4, 1 | One witness; members left out and taken back | 8,534,629 |  |
| `after-5-to-4` | 5 to 4 | 2, 0, 2, 2 | Faults only after the move; only lost data | 23,382 | `TWO_HOLDERS` 4,122,290 |
| `three-restarts` | 5 | 2, 0, 3, 2 |  | 4,664,886 |  |
| `heal-two-bad` | 5 | 2, 0, 2, 2 | Lost data too; members left out and taken back; faults on 2, of which up to 2 may die | 791,618 |  |
| `falling-two-out` | 5 | 2, 0, 2, 2 | Falling bars; members left out and taken back; two out at first | 2,073,332 |  |
| `heal-all-restart` | 5 | 2, 0, 2, 2 | Lost data too; members left out and taken back; faults on 5, of which all return | 1,209,779 |  |
| `long-5-to-4` | 5 to 4 | 2, 0, 2, 2 |  | 2,044,437 |  |
| `long-3-to-4` | 3 to 4 | 4, 1, 1, 1 | Members left out and taken back | 2,556,601 |  |
| `lost-two-out` | 5 | 2, 0, 2, 2 | Lost data too; members left out and taken back; two out at first | 1,293,073 |  |
| `lost-four-one-out` | 4 | 3, 0, 2, 2 | Lost data too; members left out and taken back; one out at first | 2,487,719 |  |
| `heal-4-to-5` | 4 to 5 | 3, 1, 1, 1 | Faults on 1, which may die | 463,008 |  |
| `heal-5-to-5` | 5 to 5 | 2, 0, 1, 1 | Faults on 2, of which up to 2 may die | 207,513 |  |
| `two-elections` | 5 | 2, 2, 1, 1 |  | 1,127,036 |  |
| `heal-4-to-3` | 4 to 3 | 3, 1, 1, 1 | Faults on 1, which may die | 261,058 |  |
| `5-to-3` | 5 to 3 | 3, 1, 1, 1 |  | 9,243,245 |  |
| `heal-two-dead-to-3` | 5 to 3 | 3, 1, 1, 1 | Two out at first; those stay dead; faults on 1, which returns | 6,653 |  |
| `4-to-5-elect` | 4 to 5 | 3, 1, 0, 1 |  | 210,282 |  |
| `falling-elect` | 5 | 2, 1, 1, 1 | Falling bars | 75,319 |  |
| `heal-two-dead-to-4` | 5 to 4 | 3, 1, 1, 1 | Two out at first; those stay dead; faults on 1, which returns | 40,103 |  |
| `4-to-5` | 4 to 5 | 2, 0, 1, 1 |  | 1,282,860 |  |
| `four-one-out` | 4 | 3, 0, 2, 2 | Members left out and taken back; one out at first | 813,306 |  |
| `two-lost` | 5 | 2, 0, 2, 2 | Lost data too | 293,086 |  |
| `four` | 4 | 2, 1, 2, 2 |  | 481,344 |  |
| `heal-3-to-4` | 3 to 4 | 3, 1, 1, 1 | Faults on 1, which may die | 57,098 |  |
| `heal-four-one-out` | 4 | 2, 0, 2, 2 | Lost data too; one out at first; those stay dead; faults on 3, of which all return | 6,356 |  |

**One case did not finish:** growth from four to five with two bad disks, where any two members may also miss the last batch. Spin found no error in 31 million states, nor in 28 million with faults only after the move.
That growth is searched whole with one bad disk (`4-to-5`), and with two if only their nodes are late (`heal-4-to-5-two-bad`).

Every search starts with one committed entry and a leader, and the bound on entries includes that one. A move starts with its last batch proposed, as the second.
After every step the model checks that nobody who lacks a commit could win an election. So a search with no elections still covers the outcome of one, but not a fault during it.

A search whose name has `heal` also runs one fair schedule from every state, with no more faults and room for more entries and terms. It does so for each choice of hosts that stay dead.
The shard must end with a leader that has committed in its term, with every live member caught up and counted, and every dead one out. That shows that no state is a dead end. It does not show that every schedule gets there, nor how soon.

**What was not searched.** The bounds are small, and few searches combine features.

- Only one search has two elections, and none has two moves. Two bad disks meet an election only with nobody out, and outside a move.
- There are no splits, snapshots, clocks, reads, `assume-lost` or queues of messages. An old disk holds a prefix of the present log, and never an overwritten branch.
- A log's end is always synced, except that a leader may lose its uncommitted entries. A report made during replay, as an upper bound, is not modelled. It should count as lost, not caught up, and without proof.
- States are compared by hash, and nodes are renumbered to merge states. Without renumbering, `two-old` has 634,310 states, passes too, and still finds `NO_SECOND_ROUND`.
- Rule 14 has a limit that rests on argument. Two backups from a time when the group was three, with its third member out, would prove that member out to each other. They could revive that group until they heard the map. So two such disks are past the budget for ever.

## Wrong guesses

- **"A rebuilding replica ignores another, and joins once that is left out."** That is today's rule, and was the plan. It serves with five, but never ends in a group of four, or in one of five with members out. The second round already makes one lost peer safe.
- **"The proof must come from the best log reported."** The best log may be one without its store. We had modelled it that way, and the first search for dead ends found it in 5,634 states.
- **"That clause may be needless."** The earlier model had found no fault in taking any report's proof. The loss needs three entries and two bad disks together.
- **"The second round matters for every group above three."** In a group of four, Spin found no loss without it (2.0 million states, with two old disks and an election). Two quorums of four share two members. Rule 7 keeps it for both sizes, to be one rule.
- **"A move heals whenever one node dies."** Not if it was announced while a healthy member still lacked the last batch. That member is no founder, and waits for the dead one. It is [the same with three](moving-replicas.md#the-price-and-what-is-left), and is why the announcer waits for all. The searches for dead ends assume that only a faulty node outlasts that wait.
- **"A flaw that takes ten steps is found at once."** `TWO_HOLDERS` escaped a dozen short searches, because it lets two more guards run at once, which multiplies the states by over a hundred. A random order did not help. It fell once the faults were limited to lost data after the move.

## A planned restart, with three copies

While X restarts for a deploy, Z may die. X and Y then wait for Z, though X stopped cleanly and has forgotten nothing. [`clean-stop.pml`](../simulation/model/five-copies/clean-stop.pml) has X record its term and the end of its log as it stops, so that one peer can vouch for it.

| design | verdict |
| --- | --- |
| Both peers keep the record, and either vouches, once, for a log that matches it (`RECORD_AT_BOTH`) | **Loses a commit,** with one old disk |
| One peer is the witness, and keeps the record on disk (`RECORD_ON_DISK`) | Loses a commit. X uses the record. The witness goes back, which revives the record, and catches up. X commits with Z, goes back, and uses it again. |
| One witness keeps it in memory, and may be a member that is out (`WITNESS_OUT`) | Loses a commit. X rejoins on Z's proof that the witness is out, so the record is never used up. X commits with Z, goes back, and uses it. |
| The witness takes a record whenever it arrives (`LATE_RECORD`) | Loses a commit. The record is delayed, and X rejoins the usual way. X commits with Z, the record arrives, and X goes back and uses it. |
| It refuses a record that a probe has overtaken, but takes one that was sent to its own earlier run (`ANY_WITNESS_RUN`) | Loses a commit in the same way, since a restart of the witness forgets the probe. |
| **One witness, which X's log counts, keeps it in memory, and refuses both** | **Safe,** in the searches `clean-stop` and `long-clean-stop`. It closes half the window: `heal-clean-stop` finds no dead end if the other peer dies, and one at once if the witness does (`WITNESS_DIES`). |

The first counterexample:

1. X stops cleanly, and tells Y and Z. Someone copies its disk.
2. X starts. Z vouches for it, while Y is slow or cut off. X and Z commit an entry.
3. X starts from the copy, while Z is silent. Y still has the record, the log matches, and Y vouches.
4. X and Y can elect a leader without the entry.

**No design closes the whole window.** To do so, X must serve with Z when Y is silent, which is step 2, and with Y when Z is silent. But in step 3, X and Y hold just the bytes that they would hold if step 2 had never happened.
That covers a stop that is committed to the log, and one that is signed or numbered. Only something outside the two disks could tell them apart.

The safe design, in full:

- X must have caught up. It syncs, stops acknowledging and voting, and sends the record to one peer that its log counts.
- The witness drops the record when it restarts, and at the first probe from any new run of X, which it answers with the record. It must refuse a record that arrives after such a probe, or that was meant for an earlier run of its own. Runs have no order, so it must remember every run that another has followed.
- That answer ends X's round. The bar is the greater of the record's and the witness's own, **and ignores what the other peer has reported.** The model first kept that too, which was safe but closed less than half: Z reports an entry that only it has, and dies, and nobody can reach X's bar.

It helps only if the peer that dies is not the witness, and the shard is still down until X is back. It would add a message, a third way to end a round and five rules, each of which loses commits or waits for ever if it is broken.
We built five copies instead, which close the whole window.

## What assumed three

This was the code before groups of five. **Bold** places would go wrong silently in a larger group.

| place | what must change |
| --- | --- |
| **`Raft.onVote`** | The first vote or pre-vote wins. Count them. |
| **`LeaderState`: `advanceCommitIndex`, `takeConfirmedRead`, `contact`, `unfit`** | Each goes by the best follower. Go by the (q − 1)th best. |
| **`LeaderState`: `flush`, `choosePrompt`, `mayGather`, `tick`** | One follower is prompt, and with more than two, nobody is ever left out. Keep q − 1 prompt, and follow rule 5. |
| `LeaderState`: `needsProof`, `takeBackIfHeard`, `allInSync` | Rule 5. A node is safe to stop if q others could go on. |
| **`RestartGuard`: `believe`, `useOwnProof`, `sufficient`** | One proof ends the wait (`ONE_PROOF`). Rules 8 and 9. |
| **`RestartGuard`: `reported`, `reportedBar`** | It keeps each peer's least report, under one nonce (`LEAST_OF_EACH`). Rules 6, 7 and 11. `rulesOut`, which lets a split's child skip the guard, and `reportedLess` read the same reports. |
| `RestartGuard`: `onlySoundPeers`, `empty`, `compareWith`; `Startup`: `report`, `upperBound` | Rule 9. An empty disk reports itself sound today. That is safe within the budget, and covered by the searches with old disks. But three wiped disks wait only if each says that it is lost, which founders and `mayStartEmpty` replicas must not. |
| **`InSyncSet`**, `Exclusion`, `Report`, `MessageCodec`, `Replica.excluded`, `StatusText`, a checkpoint's saved exclusion | One member is out, and only the last entry matters. Rules 2 to 4. |
| **`InSyncSet.counts`, `RestartGuard.lostOtherThan`** | Giving up any member makes one that is out count (`OUT_COUNTS`). With five, do so only if no quorum is left. This is not modelled. |
| `TailSender`, `TailReceiver` | They speak of any number of peers. A tail's end must stay a least bar through later rounds. |
| `Seek`, `Found`, `FollowerContact.answersTheOther` | They go through "the other follower". Keep them for three only. |
| `Latency`, `Lag`, `ReplicaHealth`, **`LinkCheck.begin`** | They compare with the other follower. `LinkCheck` skips any other size. |
| `LeaderContact`, `GroupReport`, `Census.cutOff`, `ClusterState.cutOff` | They name one silent follower. |
| `ShardClock`, `Stopwatch` | Both have arrays of two peers, and each frame has two echoes. The rule that a follower refuses a leader which has not heard it needs an echo for every peer. |
| **`ShardClock.missesPeer`**, `ShardTime.checkOfWaits` | A peer is missed when the others could not replace a suspended leader: when fewer than q that count are heard. |
| **`ShardSpec.movedTo`, `Mover.tick`** | They take a subset for a reordering, so a shrink would keep its generation. |
| `Mover.order`, `Rebalancer.towards`, `directory.Plan` | They keep the size. `ClusterState.allows` and `Mover.tick` need every next member alive, so drop both dead members in one step. |
| **`Reconfiguration.tick`** | It announces with two holders. Rule 13. |
| `Trios.SIZE`, and through it `Draft`, `Leveller`, `FailureDomains` and `FirstPlacement`; `Membership.COPIES` | Make the size a parameter. |
| **`ClusterState.clashes`** | Its weights of 16, 4 and 1 suit three pairs. Ten pairs need 121, 11 and 1. |
| `Topology.even`, `PlacementText`, `ConfigReader`, `ClusterSetup`, `Restore` | They place three copies. `Topology.even` is frozen, so found five through a written placement. |
| **`NodeConfig`** | It sizes buffers for `3 * shardsPerNode` replicas. |
| `WavePlanner`, `Witnesses`, `StoppedCopy` | They count majorities already. But **a wave would stop two of five,** and leave no room for a death. |
| `AssumeLostCommand`, `ShardTime`'s and `Membership`'s messages | Their words. |
| `Sim`'s `Layout`, `Nemesis`, `LopsidedMove`, `StormTest`, the verifier's `Fault` | Their sizes and budgets of faults. |
| The Helm chart's `minProperties` and its check of zones | Five nodes, in at least three zones. |
