# Fixing the bugs of 0.4.0

Independent testers, which are models, showed 96 bugs of 0.4.0 on real processes. Each that is fixed has [a file of its own](bugs/README.md). This page has what they share.

## Where it stands

Of those 96 checks, 82 pass, in one run each, nearly all on 1b1cffd4. One of them, `internal-version-shuts-out-signals`, [had to open its signal](bugs/client-token-forges-webhook-signal.md).
`drain-passes-limit-in-flight` passed twice with no fix of its own, probably because moves now [wait for calls' answers](bugs/split-discards-answers-of-calls.md).
Two pass only because the harm is now listed: `restore-completes-refunded-checkout` and `restore-charges-card-and-fallback`.

| still open | why |
| --- | --- |
| `two-sound-replicas-wait`, `death-after-stall-stops-shard` | [The model](bugs/two-sound-replicas-wait.md) loses data without the wait. |
| `new-key-charged-again-after-restore` | [Nothing in the backup shows it](work-in-doubt.md). |
| `assume-lost-breaks-sagas` | The shards are listed, but naming the sagas was not finished. |
| `folder-backup-shows-secrets`, `lost-split-keeps-shard-down`, `missed-occurrences-fire-separately`, `small-shards-rush-provider`, `held-up-requests-pass-rate`, `paused-node-passes-limit`, `no-relay-outside-own-trio`, `slow-node-stops-restart`, `added-node-lacks-settings`, `refused-zone-blocks-add-node` | Not attempted. |

Of later finds, `guard-misses-cut-between-followers`, `refused-pause-takes-effect`, `lost-note-hides-lost-records` and `new-key-refused-during-attempt` were not attempted. A fix made the last.

`RecoveryDrill` takes the whole test application through a restore. It fails on 0.4.0 at seeds 89 and 103. Its first sweeps timed out, because it had found [a hang of our own making](bugs/restored-final-step-hangs-loop.md).
Seed 89 also failed with the fixes, since the drill's operator looked a charge up under its old key, where the manual says that one resolved as applied counts under the new. So that seed's failure on 0.4.0 proves less than we thought.

## What the fixes cost

The highest rate of checkouts a second, on one machine of 32 cores, in runs that alternated with 0.4.0:

| commit | its runs | µs of CPU each | 0.4.0's runs | µs each |
| --- | --- | --- | --- | --- |
| de5ceff7 | 45,367 three times | 201 to 202 | 47,376; 49,474; 47,376 | 187 to 197 |

## Fixes bred bugs

Fresh testers found regressions in every area whose fixes they tried, within about 25 minutes each. The suite had caught none of them. Nearly all were of two kinds.

- **A fix inferred something.** It compared plans by running their functions, took a blocked call for the cause of a death, told who refunds from a plan's shape, took a missing route for a renamed one, or guessed a key's spelling. Most of those broke twice.
- **A fix refused what had worked.** Running the same program on 0.4.0 was the quickest way to find these.

The worst, [a cluster that stopped for good](bugs/large-answers-wedge-shard.md), was found by the older checks, which we had left until last. Run all of `checks/finds` as soon as a change to the core lands.

Some rules that remain are still of the first kind, and should be the first to be replaced: the rehearsal of undos that delete, the former names of routes, and the spelling of records as keys.

## Leads that nobody has run

- A webhook's own untaken round may hide another route's taken one, after a rollback. An id that two former webhooks have had gets 409 for good, even if nobody took it.
- In format 4, `harmless` may be forgotten when a successor is read back, so plain declines could stall in mid-roll. PayPal's partial capture is `harmless`, so resolving its refund needs no `--undone`.
- With over 10,000 other undoable steps on its object, an undo that deletes may wait for good.
- `Schema.overruledBy` keeps dropped collections, so later ones may be refused even after `--force`. One quarantined saga may hold its type's indexes at 409.
- A backup's leases are renewed only once copying begins. A refused `upgrade` deletes the progress file that a stopped copy's restore reads. The hash of the code ignores the class path's order.
- `--keep` frees nothing in a versioned bucket, and a late upload of `pending/NAME` could hide a backup.
- After halving a batch, `callAll` may give unsent calls its 413 in place of 429. `/v1/batch` ignores `Skald-After`.
- Setting a cron again while its occurrence is late drops that occurrence.
- A respelt repeat got 500, "nothing was done", while its handler was paused. That was seen once.
- A PKCS#8 key that is labelled `RSA PRIVATE KEY` worked on 0.4.0, and now stops a start. That was seen once.
- `WideStages` frees a draft's memory only by storing it, and a split holds its replica's budget until the copy ends. Either might starve the node's other shards.
- A derived `@JsonIgnore` component may be refused if its `toString` changes with use.
- Seed 8000877 fails `INDEXES_AGREE`: an index is 66% filled at the audit. The 2,896 other fresh seeds that ran on that code passed.
