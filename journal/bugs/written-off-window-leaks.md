# A window lost a place after it wrote off its calls

**Found by** an independent tester, by reading. Nobody saw it on real nodes.

**Harm.** The window counted one call as in flight for ever, and so looked overdue until its shard changed leader.

**Cause.** `Window` tells the calls that it has written off by the millisecond in which they began. If an answer reopened it in that same millisecond, the next call began as a new one and ended as a written-off one.

**Fix.** A window has no room in that millisecond. Numbering the write-offs would have needed a field in every attempt.

**Test.** `WindowTest`.
