# The sink gave days to a date that reads milliseconds

**Found by** an independent tester. Connect's `Date` of 2027-01-15 was stored as 20 seconds into 1970, in a `java.util.Date` with a `@JsonFormat`. A `Time` of 09:30 became a `Duration` of 9,500 hours.

**Cause.** The description named only one unit, an instant's seconds. For any other the sink sent Connect's number.

**Fix.** It names seconds or milliseconds for instants, dates and durations. One that reads another unit gets text, so a `Time` for a `Duration` in minutes is refused.

**Left.** Values that were stored wrongly can't be told from real ones, and are not mended. Nodes of 0.4.0 name no units. A local date or time whose pattern does not fit ISO text is still refused, and the manual now says so.

**Tests.** `DeclaredFieldsTest.aDayOrATimeOfDayHasTheUnitThatItsFormatReads` and `aTimeIsRefusedForAUnitThatTheSinkCannotGive`.
