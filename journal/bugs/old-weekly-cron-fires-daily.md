# A weekly cron from 0.1.0 fired daily

**Found by** an independent tester, who upgraded a cluster that held `0 9 */1 * MON`, and then compared both releases' parsers on 3,202 expressions. 118 differed.

**Cause.** [The rewrite of old expressions](../cron.md#keeping-what-was-stored) had been checked on only 364, and knew one difference from cron-utils. There were three more:

- Exactly `*/1` counts as a lone star there, though `/1` and `*/01` do not.
- `SUN` is always 7, so `0-SUN` is every day, and `SUN-7` is Sundays.
- An open-ended step from 7 begins at 0.

**Fix.** `CronExpression.fromFirstFormat` makes all four changes. The row keeps its old text and tag under 0.2.0, so a cluster that has been through that release is mended too. An occurrence
that 0.2.0 had already put on a wrong day is moved to the next right one, by [the check of stored instants](zone-update-fires-cron-twice.md).

**Test.** `FirstFormatCronTest` has cron-utils itself as its oracle. It compares over 2,000 forms of the day fields, and 3,000 random expressions, for twelve occurrences each.
