# An interval that can't keep up delays its object's other schedules

Found by an independent tester. It is a regression in timeliness, and loses nothing.

**Harm.** A quick schedule that closes an auction after 30 s fired up to 37 s late. On 0.4.0 it is under 2 s late. The delay is the interval's lag, which grows for as long as the overload lasts.

**Promise.** None bounds lateness, and objects.md now promises the order. But a program that works on 0.4.0 gets late deadlines, even the one that would end the overload.

**Trigger.** No fault. Intervals need more than the four threads that their slow handler has on a shard.

**Cause** (read). `Alarms.fire` gives way to every earlier occurrence of its object, without limit.
