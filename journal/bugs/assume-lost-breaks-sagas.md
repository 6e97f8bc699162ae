# Sagas were torn apart by `assume-lost`, with nothing listed

**Found by** an independent tester, on four real nodes. **It is only partly fixed.**

**How it showed.** Of 60 completed checkouts, 15 had two debits and 12 had none.

**Cause.** One shard goes back in time and its peers don't. A repeated saga has a new nonce, so its steps are new to their objects. A lost step is never sent again.

**What has changed.** Each shard that may have gone back now lists itself, with its range and the time from which it may have lost writes, until an operator dismisses that.
It does not name the sagas. Their parcels are gone at both ends, so that needs a search of the other shards' journals. The sagas are still torn.

Losses are also numbered so that a restore's exceeds any that one shard had alone. After an interrupted `end-recovery`, a restore could otherwise leave another shard's work out of doubt.

**Test.** `LossDrill` loses parts of checkouts, and requires an entry for a shard of each torn one. `RestoresTest` has the numbering.
