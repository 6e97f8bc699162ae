# A batch took keys that a header can't carry

**Found by** reading. A batch kept `"pay-1 "` as it was, but HTTP trims a header, so the same call sent alone had another key and took effect again. A key with a control character could not be sent alone at all.

**Fix.** A batch gets 400 if an `idempotencyKey` or `after` has a control character, or white space at an end. Other text was already the same in both places, since headers are read as UTF-8. Skald's clients never made such keys.

**Test.** `BatchTest.aKeyThatAHeaderWouldChangeOrCannotHoldIsRefused`.
