# A replica that has lost files

## Problem

The [restart guard](restart-guard.md) assumes one bad disk at a time, because an old or empty disk can't tell that it is one. A replica that has lost only its store, or only its log, can tell.
Such losses come in groups, from one wrong command or mount on every node, and the files can often be put back. [Two](bugs/missing-stores-clear-logs.md) [fixes](bugs/missing-stores-in-turn-clear-logs.md)
had each added a case, and stores that went in turn still lost the last write. Reading suggested three more holes. We wrote a test for each, and ran it on the old code:

| Case | Old code |
| --- | --- |
| Stores go in turn, and the last replica lacked the last write | Lost that write, with every folder back |
| Every log is missing, and only one replica has checkpointed | Elected a leader without the last writes. The other two passed for empty disks |
| Every log is older than its store | Dropped the logs at once, and elected a leader |
| Every log has lost its last segments | Cut the logs, and elected a leader. We found this one while designing the rule |

A dropped replica's store could also be deleted before its log's clearing was synced, so that a crash looked like a lost store.

## The rule

A replica that finds that it has lost something is *rebuilding* until it has caught up, and its log says so. It takes no report from another that is rebuilding. It clears nothing until it has the reports that it needs.

A replica that is not rebuilding then has all that it helped to commit. Each commit is on two disks, and a replica gives up its own only after both peers have answered as sound, so the last copy always stays.
A sound replica takes any report, as before: if a peer is the bad disk, then by the assumption it is not.

## Options

| Option | Verdict |
| --- | --- |
| Keep the log if the bar is short of its commit index | What we had. A log learns of a commit only with its next entry, and knows no term for it |
| Keep the log until the bar reaches its last entry | That entry may be on no other disk and never commit, so one bad disk would not heal |
| A rebuilding replica answers nobody | Its two sound peers would wait for it after a power cut, and it for them |
| Keep the old log until a snapshot has arrived, with no mark | The snapshot may end before the log did, and the replica then looks sound |
| Count an empty disk as rebuilding | A split's upper half starts empty on purpose, and emptying a disk is how an operator ends a wait for files that are gone |
| A mark in the log, and a bit in the report | Chosen |

We first had a sound replica wait too if both its peers were rebuilding. That adds nothing, since it can't be elected without one of them.

## No false alarms

The rule is only as good as the evidence. Two replicas that wrongly take themselves for rebuilding would wait for ever, and so would one beside a truly bad disk. Three crashes used to leave a store and its log at odds,
which is why a log that was older than its store had been dropped without a word. The log is now written ahead of each:

- A follower applied what its leader had committed before its own sync, so its checkpoint could outrun its log. It now waits for the sync. A leader's commit always included its own, so no request waits longer.
- A snapshot replaced the store before the log was cleared. The log now records the snapshot's index first. Clearing it first would give up acknowledged entries.
- A store was deleted before its log's clearing was synced. It now waits.

Two losses had left no evidence. A log that was cleared after a snapshot forgot where it went on from, so a clearing now names an index. And a node on a new disk wrote no segment until it had something to say,
so stores without a log proved nothing. It now writes one at once.

## The model

`LOSS` in the Spin model lets any replica lose any suffix of what it has, at any time, and have it put back until it joins. The old model stopped checking new leaders once a second store had gone. This one never does,
and also checks that the last copy of a commit is never given up.

| With | Entries | Elections | Restarts or losses | States | Seconds |
| --- | --- | --- | --- | --- | --- |
| The guard alone, as in CI | 2 | 1 | 3 | 1.8 million | 6 |
| The guard alone | 3 | 1 | 3 | 40 million | 127 |
| A member left out | 4 | 1 | 2 | 47 million | 149 |
| A move | 3 | 1 | 2 | 40 million | 147 |

None broke a rule. Each of four planted flaws did: a loss that goes unseen, a mark that is not saved, one that ends on joining, and a rebuilding replica that believes another.
One counterexample was the model's own fault, which had put files back without their commit index. `StormTest` runs the same losses on the real code, and fails if a crash is ever taken for a loss.

Its seed 4,175 found what the model, whose writes are instant, could not. A replica said that it was sound before the end of its mark had been synced. Its peer cleared its own log, the first crashed and came back marked,
and the two waited for each other. We first took that for the wait under [the price](#the-price), and nearly taught the test to end it. A replica now says so only once a restart would agree.

## On real nodes

Three nodes restarted without `stores`, each as soon as the one before answered. Two replicas of one shard had cleared their logs by then. The third waited, and with its folders back all 24 deposits were there.
All three then restarted without `log`, served nothing, and had all 48 once the logs were back.

## The price

- Two replicas whose logs were both cut by damage used to go on, from whatever was left. They now wait for an operator.
- We first counted three more here, which were bugs: [a lost store beside an empty disk](bugs/lost-store-beside-empty-disk.md), [two cleared logs](bugs/two-cleared-logs-wait.md), and [a crash after a cut](bugs/crash-hides-cut-log.md).
- A node whose log can't be written deletes no dropped store until it can.
