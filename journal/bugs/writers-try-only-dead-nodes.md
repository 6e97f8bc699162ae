# A test's writer tried only the dead nodes

**Found by** `TwoDeathsTest#oneMayDieWhileAnotherRestartsOrStalls`, which began to fail after an unrelated change had shifted its seeds. A write waited 2,000 ms, against a limit of under 2,000.

**Cause.** The fault was the test's. `Writers` says that each writer tries one more node every 100 ms, but all five writers took their turns from one counter. While the others wrote at a steady pace, one of them drew the same two nodes of five again and again.
A trace showed it trying only the dead node and the paused one for over a second, while its shard served.

We first suspected a hand-over that had begun just after the pause. What gave it away was that the long waits of 40 seeds were all multiples of 100 ms.

**Fix.** Each writer has its own turn. The limits, faults and seeds are unchanged. Over those 40 seeds, the longest wait after the pause was 835 to 2,000 ms before, and is 828 to 962.
