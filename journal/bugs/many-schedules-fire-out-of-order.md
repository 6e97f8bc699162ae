# Over 32 schedules of an object fired out of order

**Found by** us, while [holding bills behind their ending](bills-pass-waiting-ending.md).

**How it showed.** After an outage, an invoice saw one of the five ticks before it.

**Cause.** An object's schedules are stored by name, so finding the earliest means reading all. Past 32 we gave up.

**Fix.** `EarliestSchedules` reads them a page at a time, and remembers the earliest thirty-second of them. It reads again when those have fired, so the work grows only with their number. A firing goes back into the queue until the search is over. The two partial rules for such objects are gone.

All the schedules that waited behind a slow one were given back at once, only to wait for the next. With thousands, that would be quadratic, so only the earliest is given back.

**Rejected.** A stored index by time. It would cost every schedule a third row, and do nothing in format 4.

**Cost.** While a shard's schedules are catching up or failing, a firing on such an object reads about 32 other schedules. A paused handler now holds such an object's later schedules, as it does any other's.

**Tests.** `LateSchedulesTest.anInvoiceSeesEarlierTicksAmongManySchedules` and `thousandsOfSchedulesKeepTheirOrderBesideAnInterval`.
