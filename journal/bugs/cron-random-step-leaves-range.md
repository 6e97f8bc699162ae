# A random cron range with a step left its range

**Found by** an independent tester: `0~30/10` fired at minutes 46 and 47.

**Cause.** The choice was made by replacing text wherever it matched, which left `6/10`, and that runs to the end of the field.

**Fix.** Each item of a list is now matched whole. `a~b/n` becomes `p-b/n`, with p among the first n values, as in OpenBSD's cron. Matching whole items also closed four spellings that had been
accepted by accident, such as `~~`, which became two random numbers side by side.

A schedule that was stored with such a range holds only the text after the choice, so it can't be mended. It must be set again.

**Tests.** `OccurrencesTest.aRandomRangeWithAStepStaysWithinItsRange` and `aRandomRangeIsAWholeItem`.
