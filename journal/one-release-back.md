# Running beside one release, and adding fields by tag

**The problem.** 0.5.0 could run beside 0.4.0, and paid with 58 gates in 43 files and 30 constants that equalled 5. Seven known issues arose only while the two ran together, or on the way back. Its encodings had also grown by
whatever room each had: a spare bit, a new kind, or, in 57 places, a test of the bytes left. The last can't be used in a list or a nested record, and makes a truncated row look like an old one.

## The floor

0.6.0 writes formats 5 and 6, and reads all six. Older data is converted at a stop. We don't advise rolling through 0.5.0, since that roll is where the bugs were.

**A trap.** `Format.unmigrated()` and `Migration.isDue` derived from `oldestWritten()`. Raising that alone would have run the conversions of formats 1 to 3 on rows of format 4. Both are pinned at 3. The migration's last batch still bears 4,
because its steps write that format's encodings, and because a leader that follows a batch of format 4 lists a loss that the old leader did not. Format 4 needs no rewriting: 0.5.0 already read it as it came.

**A cluster of 0.5.0 may still write format 4,** if its own roll never ended. Its nodes say that they know formats 4 to 5, which overlaps with 5 to 6, so the peers' handshake alone lets a new node in. That node would write format 5,
and a leader of 0.5.0 would pass it on to a node of 0.4.0.

| option | verdict |
| --- | --- |
| Only the commands refuse. | Helm and other tools replace nodes without them. |
| A node stops when the directory sends it an agreement of format 4. | The directory sends one only if the node's is older, and by then the node may have led a shard. |
| Read an agreement of format 4 as 6, since a stop implies that all nodes are new. | Unsafe. A node that was killed just before it saved format 5 would write 6 in a proper roll. |
| **A node whose saved agreement is below 5 admits only its own release, until the directory replaces that agreement.** | Chosen. It is decided before any frame passes. The old bytes are saved unchanged meanwhile, or a restart would let the node in. |

The node that was killed just before it saved format 5 is now turned away too. That costs time only: `skald upgrade` puts it back on the old release, where it hears of the agreement.

**After the agreement.** A node of 0.5.0 that had been rebuilt away, or has an empty disk, does not know that the cluster has moved on. Until its first heartbeat was answered, it would read the mark of a field as a zero.
So the oldest format that a node offers its peers is now the agreed one.

**A wrong guess.** We deleted the comparison of two builds' manifests, as a part of the roll from 0.4.0. Reading `old-saga-gains-input` and `old-step-gains-result` showed that the stop needs it just as much: a stopped cluster is not checked,
and 0.4.0's sagas would get null. It is back, as `cli.roll.BuildComparison`.

## Fields

| option | cost when absent | why not |
| --- | --- | --- |
| A count of fields at the end of each encoding | 1 byte | Rows of format 5 have no count, so the reader needs the bytes left or a version. |
| A flag in each encoding's own header | 0 | Many have no header, and the saga's and the journal's have no bit to spare. |
| The batch's version decides | 0 | A store's rows outlive their batch, and frames have no version. |
| Protocol Buffers for every row | 1 byte a field | It rewrites every codec, and keeps the old ones for reading. |
| **A mark that no old item starts with** | 0 | Chosen. |

The mark is `80 00`: a zero as a varint with a needless second byte, which `Output.varint` never writes. Strings and byte arrays start with a varint, and bools and kinds are below 128. So fields can stand before nearly any item, at any depth,
and a reader pays one comparison. They can't stand before a fixed-width number, which would be misread once in 65,536 times. No test would find that, so `Output` asserts it at each write, with or without a field.

An unknown tag is refused, and never skipped. Nothing is written before the cluster has agreed on its format, so such a tag means damage or a newer release, and a reader that skipped it would drop it at the next write.

The writer can't check the agreement: a row is encoded long after its value is made, and a shard that has not heard of format 6 may rightly store a field from one that has. So the simulation checks it instead. One seed in five begins in format 5,
is upgraded node by node under its faults, and counts the fields that were written while an old node remained.

## Copies from one stop

`restore --from-copy` could not tell folders of different stops apart, if they had no record of starts or their nodes had restarted out of the directory's reach. It now wants each folder's last start to be known to another folder, or else `--one-stop`.
What remains can't be seen by any design: a folder from Monday looks like that of a node which has been down since Monday.

## What it came to

These changes deleted 392 lines of the runtime and added 549, so they did not shrink it. A gate is only two or three lines, and the fields, the refusals and the check of starts are new. Other rules deleted the gates in their own files.
No gate for format 4 is left. What still compares with 4 or 5 reads old data.

The planted bug `format-agreed-too-early` is caught by seed 15. The checks of old releases found one regression, in another rule: an action's one effect took a call that 0.3.0 had held for one that had made a blocking call.

## Tests and checks that were inverted

| was | is |
| --- | --- |
| `rolls-from-last-release`, `backup-in-upgrade-lacks-code`, `decided-saga-bars-going-back`, `old-nodes-back-up-abandoned-build`: from 0.4.0 | The same, from 0.5.0 |
| `old-format-backup-shows-secrets`: 0.4.0 restores with `--app` | 0.5.0 restores with the key. It still refuses without one. A list of format 4 from 0.5.0's command must restore too. |
| `old-saga-gains-input`, `old-step-gains-result`, `old-step-gains-result-later`, `replaced-step-undoes-old-saga`, `old-set-change-bars-upgrade`: a roll from 0.4.0 | The same verdicts, with a stop |
| Nothing | `unfinished-roll-converts-at-a-stop`: three commands and a node refuse format 4, and a loaded cluster is then converted whole |
| `old-examples-go-on` compiled an old example unchanged | It first adds `withKeyLifetime`, as the changelog says. |
| `going-back-charges-again`, an open bug | Deleted. It ran only 0.3.0's code, and the manual no longer offers that way back. |
| `HandOverInUpgradeTest.evenAfterAFailedAttempt`, an open bug | Deleted with its class, since it ran nodes that wrote format 4. `TrailFormatsTest` reads what they stored. |
| `UnnoticedOldDisksTest.disksOfTwoStops…`, an open bug | `CopiesTest` shows both refusals on real folders. Simulated disks have no record of starts. |
| `ResidentTest` and `SettingsKeyTest` each wrote something in format 4 | Each reads it: a stream in one long row, and a list that 0.5.0 wrote. |
| `InheritedLossTest` began in format 4 by default | It commits a batch of format 4. |
| `ReleasedClusterTest` restored 0.3.0's copy unasked | It passes `--one-stop`. |

## An independent test

**The inverted checks** above are as strict as before. The stopped ones no longer roll from 0.4.0, which is gone. `old-format-backup-shows-secrets` has one case more.

**Real rolls.** The simulation's old nodes run the new code, so only real nodes show that 0.5.0 reads our bytes.

| what ran, from 0.5.0 | result |
| --- | --- |
| `roll-meets-every-rule`: forward, back and forward, with a split, kills, a backup, and a store lost on a node of each release | Twice right, each with about 1,600 sagas and 12,000 effects |
| `rolls-from-last-release` with indexed trees | 8,148 sagas, all right |
| An unchanged action with two requests, rolled to two nodes and back | The new nodes listed its calls, and 0.5.0 finished each under its keys. |
| That action split into a chain, on either release, while its service failed | Nothing was charged twice. Calls that had saved both requests were listed on both releases. The changelog had implied that they end on 0.5.0. |
| The project of 0.5.0's `skald new`, not even recompiled | It rolled under 931 transfers. The slowest took 0.44 s. |
| 0.5.0's examples and Tidewell, unchanged | Tidewell's tests pass. The three examples with services fail theirs with the mend, a key lifetime. |

`restart` and `remove-node` only use routes and commands that 0.4.0 has, so they need not refuse it.

**`--same-course` in mid-roll.** A node of 0.5.0 ignored the flag, so the command exited with 0 and said nothing, though no word had been given. A new node said to wait for the upgrade, which a lost node never gets.
The command now asks for the format first, and its refusal says how to make that node count no more. A restore from mid-roll needs nothing, since all its nodes are new.

**Null for a result.** We looked for it in forced and stopped upgrades, and found that a checked one gave it too. If a step with no result comes to send a new message that has one, under the same version of its plan, no check objects.
Its running sagas then went on with null, in 0.5.0 as well.

| option | verdict |
| --- | --- |
| Wait if the handler that the saga has stored now has a result. | Our first fix. Only plans with final steps store that name, and it misses the new message. |
| Store every step's handler. | It slows the checkout, and helps neither old sagas nor the new message. |
| Compare the two builds at every stopped upgrade. | Kept, since it refuses early. Helm and `--force` pass it by. |
| **When a plan reads a result that is not stored, ask it for that step's work. If that has a result, the saga waits.** | Chosen. It stores nothing, and costs one more call of a plan's function, only where a plan reads a step with no result. |

0.5.0 [tried the last and took it out](bugs/replaced-step-undoes-old-saga.md), because it stalls a plan that allows for the null. We take that cost: such a saga is listed with its mend and at worst undone, where any other plan answers wrongly.
Likewise only a plan whose input is `Void` may get null for it. Clients could never send one, and now handlers and parents can't.

An action with no result stores a null, as one with a result may. So a forced deploy that gives it a result still yields null. That is a known issue.

| was | is |
| --- | --- |
| `replaced-step-undoes-old-saga`: a plan that allows for the null completes | `replaced-step-gets-null`: the saga is listed, and completes once the mend is deployed |
| `SagaEngineTest.aStepOfWhichFormat4StoredNothing…`: both sagas end | Only the one whose plan expects no result ends. |
| `UpgradeCheckTest.theNeedsThatEarlierReleasesReadNameOnlyParts` | Deleted, with the second list of needs. Only 0.4.0's command wanted it. |

**What else could go.** We read the mentions of an earlier release outside the `legacy` packages. Two served only 0.4.0's nodes and commands, and are deleted: about 15 lines. The rest read stored data or clients' cursors, or answer 0.5.0.
