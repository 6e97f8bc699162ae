# An interval that can't keep up delays its object's other schedules

**Open.** It costs time, and loses nothing.

**Found by** an independent tester, in [our fix](ending-overtakes-late-bills.md).

**How it showed.** The schedule that closes an auction fired up to 37 s late, behind an overloaded interval. On 0.4.0 it was under 2 s late.

**Cause.** A schedule gives way to every earlier occurrence of its object.

**Why we left it.** To Skald, this auction is the rental whose ending cancelled nine of its ten bills. Any limit on the wait loses bills again once the lag passes it. Keeping the order only after an outage would lose them under overload. We tried neither.

**Test.** The check `lagging-interval-delays-other-schedules` is expected to fail.
