# An operator's new key completed a saga whose charge they had refunded

**Found by** an independent tester, on real nodes. A step charged a card, and handed over to an action that was refused. The operator refunded the charge, as the entry advised, and said `--not-applied --new-key`. Only the successor ran again.

**Cause.** The manual said that a finding is about the whole call. But a repeat has always been of the present action, since earlier ones would only replay their answers.

**Fix.** Where Skald has told an operator that they may undo the earlier part, it takes only a finding that says which they did: applied, or undone. The manual says what a repeat repeats.

**What failed.** We first read that from the last failure's text, which one 503 replaced: `outage-lifts-bar-on-half-repeat`. The hand-over now records it, in format 5.

**Rejected.** Barring every repeat after a hand-over. It is how 0.4.0's manual mends a successor whose key was forgotten.

**Cost.** Such a call can't be finished by a new key. It is still retried under its own.

**Test.** `CallOutcomesTest.anOperatorMustSayThatWhatCameBefore*`.
