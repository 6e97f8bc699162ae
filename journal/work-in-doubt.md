# Work in doubt

A restore loses what the old cluster did, and the services remember it. This is the one rule:

> After a loss, nothing in doubt calls out, or completes on what it has done outside, until an operator allows it.

## The problem

Take one backup, one repeat of a checkout, and three pasts: the card was charged; it was charged, timed out and was refunded; it was charged under a key that an operator renewed.
The restored cluster stores the same bytes in all three. Either it holds every checkout, or it is wrong in two of them.

Up to 0.5.0 it served them, and listed them afterwards. Work went on wherever Skald could find no sign of another course, and each bug added a sign to look for: a mark beside the backups,
a comparison of code, one of settings, a hash of the class path. Five known issues remained, each a change that no sign showed. `LostPaymentsTest` had seven cases that ended in a
second charge or an unpaid order.

## The design

- **A call in doubt is listed, and not sent.** It keeps its key, and has no timer, so thousands cost nothing while they wait. They used to be rewritten every one or two minutes.
- **A root saga in doubt waits before it decides,** if it has had a call, a signal or a child. Holding calls is not enough: a saga whose charge is in the backup needs no further call
  to complete. Only the root waits, since a child that has prepared is past any check of its own. A signal counts, since it may have been a payment.
- **The dismissal is not stored.** The saga decides in that turn, or else is listed again. So no encoding has changed, and the loss's flag `moved` now means `held`. A node of 0.5.0 reads it as
  another host, and lists the calls too.
- **Time stands still** for a saga in doubt until the recovery ends, and afterwards while it is listed.
- **`release-calls --same-course` is the operator's word.** It gives the behaviour of 0.5.0, and another build or another loss takes it back.
- **`assume-lost` needs every other node.** A silent one could alone remember a split, and the shard would fire its upper half's schedules again before it heard.
- **Doubt crosses to shards that lost nothing.** After `assume-lost`, a shard fires its lost schedules and takes repeats again, and sends their events again. A shard that had kept its leader took those as new,
  and made an unnamed call twice with no operator. Nobody had reported that; I found it by asking where "in doubt" ends. Such messages now carry a negative epoch, and every shard that enters a new history
  records a loss that doubts only those. Putting the whole cluster in doubt would have been simpler, but would stop every purchase on 600 hosts for one shard's sake.

| where the word could go | for | against |
| --- | --- | --- |
| On `restore` and `assume-lost` | One command fewer to think about | It must be chosen before the list can be seen, and a change of mind means restoring again. `assume-lost` would have to carry it in every history's name. |
| On `release-calls` (chosen) | Both losses already end there. It can follow some work by hand, such as cancelling the refunded sagas. | It is a new request, so it waits for format 6. A cluster that is restored from format 5 must first start every node. |

The first plan was to mark every call in doubt as having an unknown key, which existing code could do. That mark is stored with the call, so a later word could not have told it from a key that truly is unknown.

| guard | what became of it |
| --- | --- |
| Marks of restored backups, `--no-calls-since` | Deleted. The word covers it. Marks already in a folder or a bucket are ignored. |
| Comparing code and settings, `--same-names`, `--same-hosts` | Deleted at first. They are now one note, and `--despite-changes`. |
| A deploy after the word | Kept, with the hash of an embedded node's class path. It now takes the word back, which can be given again, where it used to spoil names for good. |
| Calls with no name, hand-overs, look-ups, several plans, due times | Kept. They depend on what the lost cluster happened to do, so no operator could vouch for them. |

**One word for three things was riskier than 0.5.0.** An independent tester found that an operator who opened the shop after `restore --app pay=OTHER_HOST`, or with code that renamed a call, paid twice,
where 0.5.0 had listed the call. So a shard now notes each change that Skald sees, and refuses the word until it comes with `--despite-changes`. Putting the old options back on `restore` would have needed a second bit in each loss, and a
new restore for a change of mind. The note is a row of its own, which 0.5.0 never reads, so a backup of format 5 can have it. A restore keeps the hash of the code that last led each shard, so other code is seen even if it comes from an image.
Skald does not see a setting that is edited by hand, as before, nor an earlier restore from an older backup, which 0.5.0 marked. The word's stated risk names both.

**A wrong guess.** `end-recovery --all` first released whatever was listed, since nothing was in doubt any more. Making it release nothing then stranded the calls that a word had been about to free,
which `RestoreTest.theNextLeaderGoesOnWithARelease` caught. A shard now remembers whether the word stood.

**`end-recovery --all` let a refunded saga complete.** An independent tester followed the checklist with a saga that had been charged, and was waiting two days for a signal. It was in no list, so the operator ran `--all`, and the signal then completed it unpaid.
`--all` exists for chains that never end, so it need free only the sagas that begin later. A shard now keeps the time of that command, and every saga in doubt from before it still waits to decide.
Refusing `--all` while such a saga runs would have had polling listed for as long as the longest saga.

## Tests and checks that the rule inverts

| was | is |
| --- | --- |
| `LostPaymentsTest`: six open bugs | The same histories, in which the second charge is listed and not sent, and the refunded saga waits. |
| `LostPaymentsTest`: a repeat after the recovery and after its key | Deleted, as [a limit](unavoidable-limits.md#a-lost-purchase-that-returns-after-the-recovery). |
| Every other test and check that ran `release-calls` and expected work to flow | The same assertions, with `--same-course`. |
| `RestoreMarksTest`, and `RestoresTest` on moved hosts | `RestoresTest.operatorsWordCoversNoLaterLossOrBuild`, and the next row. |
| `names-deployed-after-backup`, `newer-backup-after-older-pays-twice`, `restore-moves-calls-to-another-host`, `rolled-back-deploy-charges-twice`, `bucket-backup-misses-half-deploy`, `new-key-charged-again-after-restore` | They run by default, and a warning no longer excuses a second charge. |
| `restore-misses-a-bare-host` | Merged into `restore-moves-calls-to-another-host`. |
| `upgrade-in-recovery-charges-twice`, `embedded-deploy-in-recovery-charges-twice` | The word is given before the deploy, which must take it back. |
| `restore-completes-refunded-checkout`: being listed sufficed | It must wait, and end compensated with one refund. |
| `late-repeat-lists-stale-calls`: a sale decided while calls were held | An operator allows that. Its assertions are the same. |
| `same-names-keep-calls-flowing` | Either code, with and without the word. |
| `tries-through-kills-and-restore`: a saga of an unknown plan had to finish, which was open | Its call must be listed and unsent. |
| `assume-lost-breaks-sagas`: no saga could be torn, which was open | Each torn one must be listed, and none debited twice. |
| `zone-lost-just-after-a-stall` gave up one node at a time | That must be refused, and both are given up at once. |
| `LostPlacementTest` moved a half by three fixed orders, and hung if the directory moved it back in between | It orders each move from where the half is. Its assertions are the same. |
| `LedgerTest`: a restored tree in format 4 | Deleted, since that format is no longer written. So are the planted bug `child-misses-restore-grace` and the line that it broke, which decided only there. The test's other cases and `restored-tree-loses-its-grace` stay. |

The simulation's restores run both ways, and also give the word late. By default the provider must see no call before an operator acts, and no saga may complete on a refunded charge.

### An independent tester's verdict

- **Three replacements had become too easy.** With every call held, `names-deployed-after-backup`, `restore-moves-calls-to-another-host` and `rolled-back-deploy-charges-twice` passed whatever the code or the host was. They now ask to open the shop, as they did
  in 0.5.0, and so does `upgrade-in-recovery-charges-twice` after its deploy. The other replacements are as strict.
- **`LostPlacementTest` hides no bug.** It had hung in its own set-up, before any loss. Its third fixed order named two nodes that the shard lacked once the directory had moved a replica back. The loss and the assertions are unchanged.
- **`child-misses-restore-grace` can't be planted any more.** A child judged its own deadline only below format 5, which is no longer written.
- **Two cases had run only in simulation.** `doubt-crosses-shards` and `held-sagas-outlast-upsets` run them on real nodes, the second with the manual's own commands.

## What was rejected earlier

- **Showing ended sagas at once.** Nothing waits for them, and they would bury the calls that do. They show from `end-recovery` on. Until then a listing
  still reads past them, 1,024 rows a request.
- **Holding a saga before its first try.** An operator would refund the fallback, the first try might then be refused, and the saga would complete on the
  provider's record of the refunded charge.
- **Comparing plans by running their functions.** It [ran steps that no saga had reached](bugs/recovery-runs-unreached-steps.md), and
  [took unknown work for equal](bugs/plans-that-use-results-look-alike.md).
- **One key for a step in every plan.** That needs a guess at which steps are the same.
- **Listing children's keys with their parent.** Each shard has its own secret. The parent's entry names the children instead.

## Three leads, tested

| lead | test | what it showed |
| --- | --- | --- |
| `--keep` on a bucket whose later backups have no code | `BackupBucketTest.keepSparesTheLatestCodeUntilALaterBackupHasSome` | It was right, wherever the backup died. |
| Two losses that 0.4.0 had recorded | `InheritedLossTest.twoLossesAreListedFromTheEarlier` | Only the later was listed. The entry now begins at the earlier. |
| A child's report that it has resumed | `HeldTreeTest` | That was right. But a root whose held child had just prepared kept only what was left of its last postponement, and timed out in two of five timings. It now gets five minutes. |

On three real nodes of a crowded machine, the manual's bulk commands settled 3,000 held checkouts in 19 s (`thousands-wait-after-restore`, one run).
