**Harm:** a payment is never credited. Its webhook gets 410, which its repeats can't mend, its `orElse` does not run, and nothing is listed. A regression: release 0.4.0 credits the wallet.

**Promise:** webhooks.md: `orElse` runs if the saga "has gone on" or "has it with another value", and 410 means that the saga has expired. sagas.md: "the same signal with another body gets 409".

**Trigger:** plain use of the manual's recipe, with no fault or deploy. A second payment comes for a saga that has ended and is still kept, but was purged, or took its first payment over one `retention` ago. At the defaults, that is any sale which ships a day after it is paid.

**Seen** by an independent tester: 410 and an empty wallet in both cases, in 2 runs of 2, while the saga reads as `completed`. The control and release 0.4.0 give 200, and credit 100.

**Cause** (read): in format 5 a webhook's signal travels as a stored value, so `Interventions.signal` uses `RequestBody.fromHandler`, whose digest has no hash of the value. Once the journal has lost the first body, `RequestBody.repeats` can't tell another value from a respelt repeat, and fails with `GONE`. `Courier` goes on only after `CONFLICT`.

**Siblings** (read): a client's signal with another body gets 410 there too, in place of 409. So does any that follows a handler's signal.
