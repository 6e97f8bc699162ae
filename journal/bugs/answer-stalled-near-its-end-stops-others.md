# One answer that went silent near its end made a service's other large answers time out

**Found** by an independent tester, on df2ebeca. Of 60 quick answers of 3.9 MB, one stopped after nine tenths. Up to 56 of the others timed out and were sent again. 0.2.0 repeated none.

**Cause.** [A further pass](slow-answers-pass-budget.md) needed an answer that was four times quicker than every holder, each judged by its pace since it began. A holder that had been quick kept its good record
long after it stalled, and those that waited had a poor one only because they had been paused. Every answer in the tests had one constant pace.

**Fix.** A holder is judged by the worse of its whole pace and its recent pace, which is a moving average over half a second. And the second pass needs no comparison once the first has been held for a second,
since a paused answer's pace is unknown. The third is still kept for one that is much quicker. The bound on memory is unchanged.

**Cost.** Under a flood of slow answers, one pass is left for quick ones instead of two.

**What remains.** Three stalled holders stop a service's waiting answers until one times out. Two that slow down, but not to a quarter of the pace that the others have shown, are waited for.

**Test.** `AnswerBudgetTest.quickAnswersDoNotWaitForOnesThatStallOrSlowDown`. All eight cases failed before. `quickAnswersDoNotWaitForThreeThatStallTogether` is expected to fail.

**On the way.** Looking only for silence would miss an answer that drops to a trickle. Taking the pass back from a stalled holder has no bound, as `answersThatAllStallStayWithinTheBudget` would show.

**Later.** Any number of passes can be taken by as many stalled answers, so passes and paces were removed. Once memory is full, the rest of a large answer goes to a `SpillFile`, and no answer waits for another.
A loop has one file, in blocks, since one for each answer would double the descriptors that calls take. Answers that end together are loaded one to a round.
The first build never paused a socket, and passed its tests. On three real nodes of 768 MiB, with 300 answers of 3.9 MB that stalled near their ends, leaders were deposed again and again,
515 calls were repeated, and one node's process ended with nothing in its log. Answers that spill now take turns, at about 1 MiB a round. The same run then repeated none, and 60 quick answers passed the stalled ones in 0.9 s.
The writes are on the loop and never synced. In one more run, on a crowded machine and with two nodes paused, no node ended, but leaders also changed outside the pause. We did not find whether the disk or the CPU did that. The tests of paces went too, and `quickAnswersDoNotWaitForThoseThatStall` took their place.
