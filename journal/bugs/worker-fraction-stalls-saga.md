# A TypeScript worker's parser rejected every fraction

**Found by** an independent tester. With `z.number()`, a result of 2 completed and 2.5 stalled.

**Cause.** JSON does not tell a `double` from a `BigDecimal`, so the worker gave each fraction to the parser as a `Decimal`.

**Fix.** If the parser throws, it is offered the value again, with a number for each fraction that loses no digit by that. `Decimal.valueOf` makes `+` add for a parser that only casts.

**What was rejected.** Always giving a number where it is exact is simpler. But a worker that reads `amount.text` for 19.90 would silently get `undefined`, in undos of stored runs too.

**Cost.** Such a parser runs twice. One that has both kinds of field must take a number for its decimal, or use `z.coerce.number()` for its double.

**Test.** `test_fractions_pass_both_ways_and_lose_no_digit`, for both libraries.
