# The final check

## 0.4.0

A tester, a model that did not write the code, listed the promises and checked them on real processes. The first pass was on **2a283918**, the scripts ran on **89f1aeda**, and [the last pass](#the-last-pass) was on **c6484568**, after the last change to the runtime.

**No promise about safety was broken. On crowded cores, the promise of a new leader within 2 s and [some other targets for time](#misses) were missed.**

Everything ran on 12 shared cores of one machine, at first with a load average of 45 to 80. Seeds were fresh, except in one comparison and in the outside driver's fixed workloads.

### The promises, and what checked each

The **history checker** and the **outside driver** were written apart from the project. The first records every attempt of its HTTP and Java clients and of its service, and judges that record. Other names are in `checks/finds`.

| promise | checked by |
| --- | --- |
| 1. Nothing acknowledged is lost, and a node with an empty or old disk catches up first | `skald verify`, the driver, and the history checker, whose power cuts drop unsynced writes |
| 2. A saga ends one way for good, with its effects visible, and money and stock are conserved | The same three |
| 3. A step, undo, event or keyed call takes effect at most once, and an outside call keeps its key | The same three |
| 4. Each sender's order holds, in batches and through the Java client too | The same three; `java-client-through-splits` |
| 5. A schedule fires once and never early. No deadline or key expires early. | The same three, the history checker with wrong clocks too; `outage-merges-occurrences` |
| 6. Reads are linearizable, in collections too | The history checker, `skald verify` |
| 7. A refusal has no effect | The same two |
| The answer to a signal or a cancel is true, and a callback comes once | The history checker, `mixed-work-through-faults`, `webhooks-race-cancels` |
| A saga's id is used once | The history checker's `erase3`, `ids-stay-used` |
| A tree of child sagas ends one way, in order | `trees-through-faults` |
| At most one of a step's tries and fallbacks is kept | `tries-through-faults` |
| An index agrees with a scan, and the feed has each change once | `indexes-and-feeds-through-faults` |
| A service's declared rate bounds the attempts that begin | `rates-bound-departures` |
| Backups and earlier releases' data open whole | The checks of restores and upgrades |
| A new leader within 2 s | `skald verify`, the history checker's `single3`. **Missed on crowded cores.** |

The checks of trees, fallbacks and indexes had only met kills, pauses and splits. With the new `DISKS=1` they also passed with nodes that were cut off, or given empty or old disks.

### The runs

| run | seed | size | safety | missed |
| --- | --- | --- | --- | --- |
| `skald verify`, 11 faults | 382611667 | 61,317 checkouts | Held | Six of nine gaps passed 2 s, and the longest was 5.6 s. |
| `calm3`: no fault | 808424449 | 303,899 checks | Held | |
| `single3`: one fault at a time | 149230354 | 1,494,126 | Held | Five of ten gaps, up to 10.9 s. |
| `chaos3`: overlapping faults | 405556645 | 576,806 | Held | |
| `parts3`: parts of disks lost or old | 866761018 | 422,825 | Held | |
| `power3`: power cuts | 663909330 | 389,118 | Held | |
| `clock3`: wrong clocks | 899797312 | 1,156,431 | Held | |
| `splits3`: 28 splits, and slow handlers | 851474333 | 505,936 | Held | After healing, a probe went unserved, and a schedule was 6.7 s overdue when it was replaced. |
| `moves4`: drains, and slow handlers | 858650108 | 438,434 | Held | After healing, intervals fired a median of 0.3 s out of phase, against 0.25. |
| `erase3`: a retention of 25 s, on 89f1aeda | 428927582 | 253,232 | Held | |
| `relay5`: a link always cut, on 89f1aeda | 194310412 | 524,976 | Held | |
| The driver's `bad-disks` at scale 0.4, `late-steps` at 0.5 and `host-death` at 0.15, on 89f1aeda | | 33,536 checkouts | Held | |
| The 121 scripts of earlier releases' testers | | | 115 passed | [Six can't finish](#earlier-scripts-that-fail). Their ports passed. |
| The 122 of `checks/finds`, 13 of them on 2a283918 | | | 121 passed | `order-holds-across-bulk` |

Four scripts first lacked SeaweedFS or the npm registry, and passed once they had them.

**The history checker is stale in four places, so as it stands it fails every scenario.** "Held" is by a copy in which the first two are mended, and leaves out the third. Nobody else has reviewed that copy.

| rule | why it is stale | in its place |
| --- | --- | --- |
| No deadline is early | It adds waits' time-outs to the deadline, as 0.3.0 did. | The deadline alone, counted anew after a wait. The same records then pass. |
| An expired id starts a new saga | It now gets 410, so the client of a first `erase3` never ended. | Never 200 or 202, and no 410 within the retention. |
| Missed occurrences fire as one | Those that only waited each fire, as the manual says. It fails with no fault, and on 0.3.0. | `outage-merges-occurrences`, which judges due times. |
| Its planted random key must reach the service | The runtime now stalls such a retry. | Nothing. It reported the other nine planted faults. |

### The last pass

Faults were run again on c6484568, and on b780fba6, which builds from the same sources. The two whole sets of scripts were not, so they did not meet the last fixes, among them those to rebalancing and to indexes after `assume-lost`.

| run | seed | size | safety | time |
| --- | --- | --- | --- | --- |
| `skald verify`, 11 faults | 775873419 | 53,942 checkouts | Held | **One of nine gaps missed its 2 s:** 2.8 s at a wipe, 6 s into the load. |
| `single3` | 54355219 | 1,681,709 checks | Held | Ten takeovers' gaps were at most 2.1 s. The checker allows 2.6, for its probes' spacing. |
| `chaos3` | 586377040 | 970,278 | Held | |
| `power3` | 67027776 | 428,492 | Held | |
| `single3`, on b780fba6 | 156990136 | 1,765,496 | Held | At most 2.4 s. |
| `grow3`: nodes added and removed, on b780fba6 | 528214268 | 2,550,605 | Held | |
| `churn5`: the same under constant faults, on b780fba6 | 1614040 | 1,642,739 | Held | |
| Trees, fallbacks and indexes, with `DISKS=1` | | 912 trees; 3,242 sagas; 30,000 objects | Held | |
| Six more checks: mixed work through faults and through moves, the Java client, webhooks, lost files and merged occurrences | | | Held | |

### Misses

**Gaps in service** are in the table. They include refusals, and [starved nodes are a known issue](../docs/known-issues.md). Gaps with no target were 13.5 s after `kill-all`, and 20.7 s around `short-history`.

**`order-holds-across-bulk` failed three times of three while the cores were most crowded.** A handler became slow, over 10,000 events waited for one object, and that object refused sagas' steps.
The manual allows this, but the check takes it for a fault. Later it passed twice of twice, as did 27a5d732 beside it. It keeps only each object's first fault, so the failed runs say little about order. It is unchanged.

**A suspected regression did not repeat.** In `splits3`, 1,011 sagas missed their deadline and a schedule was 25 s late, against 449 and 4.6 s on 0.3.0 some minutes later, where a probe went unserved too.
Side by side on quieter cores, with the same seed, b780fba6 had 490 and 2.0 s, and 0.3.0 had 442 and 1.2 s. Whether 0.4.0 does worse when it is starved is not settled.

### Earlier scripts that fail

| script | why | is its port as strict? |
| --- | --- | --- |
| `added-fields-change-places`, `added-fields-lost-in-lists` | `upgrade` now refuses their rollback. | Stricter. They demand the refusal, force the rollback, and judge as before. |
| `class-with-equals-loses-field` | The whole class is now refused, so the error does not name the inner field. | Yes. It demands the refusal, and the whole value back under `storeAs`. |
| `restore-shifts-call-keys` | A handler's call with no name now waits for an operator after a restore. | Yes, but only for named calls. `ledger-through-restores` has the others. |
| `retry-strands-call-after-restore` | A recovery now lasts until `end-recovery`. | Yes. It only adds that command. |
| `restore-undoes-optional-wait` | The node never becomes healthy under libfaketime's tenfold clock. That is not Skald's doing: with the script's settings, `Thread.sleep(100)` does not return in a bare JVM either. | Yes. The clock jumps at the same pace, and the verdict is the same. |

### Tests that were judged

| test | finding |
| --- | --- |
| `leased-permits-through-faults` | It passed, but can fail falsely. The promise is about departures, and its slack of a fifth on arrivals is none for a limit of 2. In `rates-bound-departures`, which allows no extra attempt, 3 and 109 requests arrived in a second in runs where at most 2 and 97 began. |
| `PoisonTest`, e89e3f3c | Its counts were stricter, but it covered less: nothing ran the handler that fills the heap at full speed, and late handlers met only one node. By a reading, e4f3d20b brings both back, the first in CI. |
| The simulation's last audit, a8d10c29 | As strict about what is left behind. It waits 15 s more if a permit is. |
| `GrowthTest`, f025dafc | As strict. It waits 10 s more, but counts real leaders in place of preferred ones. |
| `OwnItemsTest`, a145e747 | It follows an intended change: an `Optional` item may be null. |

### Not checked

Speed, separate machines, Kubernetes and clusters of more than a few nodes. Trees, fallbacks and indexes met no wrong clock, and no loss of unsynced writes. The [sweep of seeds and planted bugs](seed-sweep.md) is separate.

## Earlier releases

`git show 2f0a96ce:journal/final-check.md` has the whole record. Neither check found a broken promise about safety.

| release | commit | what failed |
| --- | --- | --- |
| 0.2.0 | 33b7a89f | After a host's death, a service that had been slow got 3.4 times its normal rate, against 1.5. Gaps reached 9.3 s on a crowded machine. |
| 0.1.0 | 8d7e826, on separate virtual machines too | Among 14 nodes, one with a single link left kept shards that no other could reach. Service took up to 31 s to return after power loss on all nodes. On earlier commits a provider got up to 2.2 times its normal rate. None of eight handlers that filled the heap halted a node. |
