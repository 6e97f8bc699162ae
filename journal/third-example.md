# A third application, through a restore and a rollback

Backups, waits for people and rolling upgrades had each been tested alone, by their authors. `examples/tickets` was written to use them
together, from the manual and the `skald new` template. The runtime's source was first opened when the manual's own recipe failed.
The first draft compiled, and three of its five tests passed.

## Where the manual misled

| found | done |
| --- | --- |
| The recipe for testing an upgrade threw whenever the new build had a new plan. `Sim.start` took the deployment for over once the last node had restarted, which is inside the recipe's loop. The kit's own test stopped after two nodes. | A deployment lasts until `finish`. |
| "Copy the old token files over the new ones" locks the operator out of a restored cluster: `skald stalled --dir` then gets "not one of the cluster's tokens", as any command would. | The manual says to append them. Both ways were tried on real nodes. |
| A rollback waits for the sagas of the new plan, for 3 minutes by default, while a 3-D Secure wait lasts 15. It is refused safely, but nothing said to expect that. | Stated, and tested in the example. |
| A passing test under faults logs `DAMAGE` and `No space left on device`, which read like trouble with the real disk. | Stated. |
| `reason()` was guessed to give an `Optional`, as the client's does. | Stated. |

## On real nodes

Three nodes of one loop and 768 MiB ran on one busy machine. Twelve clients bought random seats, about 30 a second. Half of the cards
needed a challenge, a fifth of those failed it, and a tenth of all cards were declined. A script was the client and the provider.
At each stage it compared the completed sales with the distinct seats, the seats taken, the tickets issued and the provider's captured money.

| stage | sales so far | completed | audit |
| --- | --- | --- | --- |
| Backed up under load (2.3 s), sold for 4 s more, and killed all nodes | 423 | 321 | Exact |
| Restored, which lost 140 sales. Released the calls, and repeated all 423 | 423 | 321 | Exact. Every outcome was as before, and no sale had a second payment |
| Upgraded under load to a build with an added field and step (33 s) | 1,482 | 1,123 | Exact |
| Rolled back under load (39 s) | 2,755 | 2,033 | Exact |
| Upgraded again | 2,755 | 2,033 | 270 loyalty points for the 270 sales that had the new step, so the old build kept the field |

That provider answered so fast that no call was open at the cut, and the restored cluster had none to hold. So the first two stages were
run again with answers that took 300 ms. Seven calls were then held and listed, none was made before the release, and 54 lost sales
were among the 177 that were repeated. The audit was exact again. No real run waited for a challenge to time out; only the virtual-time test does.

## Defaults that could lose or leak data

The code for backups, restores, tokens, the feed, bulk commands and the upgrade check was then read for this alone. Each of these had a test that failed first.

| found | done |
| --- | --- |
| Backups were ordered by the clock of the machine that took them. After it went back, `--keep` deleted the backup that had just been made, and `restore` took an older one for the latest. | A name is always later than the one before. |
| A feed's cursor from before a restore was refused only until the restored shard had used as many batch numbers. After that it skipped changes silently. | A cursor names its history, which each restore changes. The backup's time would not do, since one backup can be restored twice. |
| A token with only `inspect` could read the bodies of refused messages of every type. | A body needs `read` or `list` on its type. |

These were left as they are:

- **A refused message outlives its receiver's deletion.** Dropping it would lose the only record of what its sender gave up. Putting the deletion
  off would keep the whole state instead of one message, and would miss the usual case, a message that is refused because its receiver is gone.
  So it stays until it is dismissed, and the page on erasure now lists it as outside the bound.
- **After a crash, a store's keys and ended sagas can be ahead of its position.** By reading, not by a test, this can't reach a backup. Only a
  leader saves a cut, at an entry that it has just committed. The rows that ran ahead came from entries committed before that, and the export follows a whole checkpoint at the cut.
- **A backup trusts a file that its folder already has,** by name and size. Damage there spoils later backups too, and shows only at a restore.
  Reading the whole folder each time would undo the gain of copying only what is new, so this needs a command of its own. The manual says to try restores.
- **`bulk cancel --step` chooses and then cancels.** A saga that has moved on in between is still undone, cleanly, unless it has decided.
