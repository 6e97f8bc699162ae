# Sagas were torn apart by `assume-lost`, with nothing listed

**Found by** an independent tester, on four real nodes. **Torn sagas are now held or named, but a lost step stays lost.**

**How it showed.** Of 60 completed checkouts, 15 had two debits and 12 had none.

**Cause.** One shard goes back in time and its peers don't. A repeated saga has a new nonce, so its steps are new to their objects. A lost step is never sent again.

**Fix.** The parcels are gone at both ends, but the side that was kept is in a journal. So a shard that may have gone back tells every shard its range and the span of time (`LostWrites`), and each searches in two parts (`LossSurveys`).

1. It reports the steps that its objects took from that range's sagas. Their shard knows exactly which of those it has lost. It lists them, and holds their repeats. Until all have reported, it begins no saga, or a repeat could win the race.
2. It lists its own sagas that dealt with that range in that span, or that still wait for it.

The same check now finds no second debit. 15 repeats are held, and the 12 checkouts with no debit are listed by name.

**Why not mend them.** A completed saga no longer has its steps' messages, and the object may now refuse them. A repeat can't adopt the lost saga's steps: their keys were freed, so they could not be undone.

**What failed.** The first draft listed objects, and read all of them. It held nothing, and missed deleted objects. An ended saga has no stages, so our first rule took it for one that had not begun.
A test's trap caught nothing, because the test kit misread the target of any frame of a later history.

**Cost.** Each loss makes every shard read its journal back to that time, and all its sagas' rows, as bulk work. New sagas wait for the first part. Sagas of the last second before the loss are listed even if nothing was lost.
The shard then looks up one more row for each new saga, until `end-recovery --all`.

Losses are also numbered so that a restore's exceeds any that one shard had alone. After an interrupted `end-recovery`, a restore could otherwise leave another shard's work out of doubt.

**Test.** `TornSagaTest`. `LossDrill` loses parts of checkouts, and requires an entry that names each torn one and its wallet. `RestoresTest` has the numbering.
