# An ordered index disagreed with a scan at the extremes, and misread short bounds

**Found by** extending the comparison with a scan to each type's extremes. An independent tester found the bound.

| fault | cause | fix |
| --- | --- | --- |
| An object whose number was infinite or NaN was in no row and no total | No client can send one, so we had thought that none is stored. A handler can compute one. | They have ranks, in the order of `Double.compare`, and may be bounds. |
| Numbers that differ after 38 digits were ordered by key, and fell on the wrong side of a bound | Ranks were rounded | Ranks keep 1,000 digits, as JSON does. |
| `from=20300101`, and epoch seconds, meant 1970 | Any number was milliseconds | Milliseconds are 0, or have at least 11 digits. Scans and feeds use the same rule. |
| A plain date was refused as a time | It has no zone | It means its start in UTC. |

The extremes of `Instant`, `OffsetDateTime` and `LocalDate` were already right.

**What was stored.** An index that is ordered by a `double` or a `float` has a new seal, so it is filled again once, and gives 409 meanwhile. A rounded rank is found when a look-up meets it, which has its type's indexes filled again.

**Cost.** A program that gives a time before 27 April 1970 in milliseconds must now spell it out.

**Tests.** `OrderedIndexTest.soItIsWithTheExtremesOfEachType` and `aPlainDateIsItsStartInUtcAndACompactOneIsRefused`.
