# An interval that can't keep up delays its object's other schedules

**Found by** an independent tester, in [our fix](ending-overtakes-late-bills.md).

**How it showed.** The schedule that closes an auction fired up to 37 s late, behind an overloaded interval. On 0.4.0 it was under 2 s late.

**Cause.** A schedule gives way to every earlier occurrence of its object.

**It is open again.** Passing the interval [gave wrong answers](freeze-passes-quick-interval.md), so that part of the fix below is undone.
The check's 2,400 slow turns take their four threads 60 s, so no closing within 45 s can come after them all. Call the repricing a meter and the closing its invoice, and the same effects give a wrong bill.

**Fix.** We had thought that Skald could not tell this auction from the rental whose ending cancelled its bills. Their effects differ: only the rental's ending cancels. So a schedule passes a lagging interval after a second, and if its effects would then cancel, replace or delete an earlier occurrence, they are thrown away and it waits. That also holds for a paused handler, and for an object with over 32 schedules. What an interval missed before this leader began is finite, and keeps its place.

A schedule that waited was written back every 20 ms. It is now queued just behind the one that it waits for, or waits in memory while that one is in a slow handler's line.

**What failed.** At first the bills ran on past the ending that waited for them, and made one too many. Only intervals can now be passed, and not one that has had to wait.

**Cost.** A firing that waits runs its handler again for each occurrence ahead of it. One that cancels a lagging interval is still late by that lag. One that only changes the state can come before the interval's earlier occurrences, as on 0.4.0.

**Tests.** `LateSchedulesTest` and `ChangedSchedulesTest`. In the check, the auctions closed up to 3 s late.
