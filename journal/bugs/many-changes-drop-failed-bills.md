# Late bills were dropped when their schedule was set again

**Found by** an independent tester, in [an unreleased fix](late-schedule-refuses-its-own-event.md). 0.4.0 drops them always.

**How it showed.** A bill's handler threw while a client kept setting its interval. Once the schedule held 256 changes, the next call got 200 and dropped every late bill. So did a call whose equal event listed a map in another order.

**Causes.** With the schedule's row full, the turn took the path for a replaced event, which does not wait for a handler that throws. And events are compared by their stored bytes.

**Fix.** A turn that continues a schedule whose row is full gets 429, whatever became of its handler.

**Cost.** That also refuses a call that would mend the handler, if it sets the schedule too: `full-schedule-refuses-its-mending`. We prefer that to dropping the bills.

**Not fixed.** The map's order. A stored map keeps its order, which a handler may rely on. Ignoring it would make a cron that is set again with another order keep its old event.

**Tests.** `LateSchedulesTest.soDoesOneWhoseHandlerThrows`, and the check of this name. `reordered-event-drops-late-bills` is expected to fail.
