# A worker's result was read as loosely as any answer

**Found by** an independent tester. `voucher_code` for `voucherCode` gave null, and `Date.now()` gave a time in the year 62054. Both sagas completed.

**Cause.** The reader for outside answers requires only primitives, and checked the range of only `Instant`.

**Fix.** A result is read by the rules for a client's body. In any outside answer or event, a number is a time only for a field with a numeric `@JsonFormat`. The Python worker refuses an input with a field that its type spells differently.

**One difference from a client's body.** Workers are deployed first, and their ledgers replay old results, so an unknown field is passed over. It is refused if it is one of the type's own apart from case and underscores, or an optional field would silently stay empty.

**Cost.** An `Instant` that was read from seconds needs `@JsonFormat(shape = NUMBER)`. Until then its call stalls, or its webhook gets 400.

**Tests.** `RemoteStepsTest.aResultIsReadAsStrictlyAsAClientsBodyButMayHaveLaterFields`, `OutsideJsonTest.aBareNumberIsNoTime` and `test_python_names_a_field_that_it_spells_differently`.
