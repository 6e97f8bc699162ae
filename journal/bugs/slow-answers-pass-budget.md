# Slowly streamed answers passed their budget many times over, and the node halted

**Found** by an independent tester. 400 exports of 3.9 MB at 100 KB/s took 288 MiB where 30 were meant, and the node ran out of direct memory.

**Cause.** [Passing the turn on](stalled-answer-stops-sound-answers.md) had no bound. A paused answer fills its socket's buffers, brought all of that when its turn came, was found slow, and went to the back holding it.

**Fix.** Turns are gone. An answer is read only while there is room for it, or while it has one of its service's three passes, and a pass is kept until the answer ends. So a loop holds at most its
budget, 12 MiB for each service, and about one read for each waiting answer. HTTP/2 streams may add half a budget. The same run now peaks 95 MiB above an idle node, with no call repeated.
The 600 answers of [the first halt](large-answers-halt-node.md) took 7 s, and peaked 114 MiB above idle.

**Cost.** Slow answers that together pass the budget really do wait for each other now, and the wait counts against their time-outs. Those that give their length go on as many at once as fit.
Those that give none share the room until it is gone, and then end one after another.

**Test.** `AnswerBudgetTest.slowAnswersStayWithinTheBudgetAndAllEnd`. The tests now play out whole loads and look at outcomes. The earlier ones asked whose turn it was, and so passed with both faults.

**On the way.** Spilling to a file would need no waiting, but puts the disk on the loop, can fill it, and brings all back at once when many answers end together. Dropping the slowest answer would spend
attempts of calls that are sound. Setting room aside from the start needs 4 MiB for every answer that gives no length.
