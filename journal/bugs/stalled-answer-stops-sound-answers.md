# One slowly streamed answer made a service's other large answers time out

**Found** by an independent tester, on a4e3b2ad. While one export came at 20 KB/s, 30 sound answers of 2 MB took 21 s and 54 requests. 0.2.0 took 1 s and 30.

**Cause.** The [bound on unfinished answers](large-answers-halt-node.md) let only a service's oldest large answer read once half of the budget was used. The ones that waited held the budget themselves,
so nothing came free until the slow one ended or they timed out.

**Fix.** While others wait, an answer that brings under 64 KiB in 200 ms goes to the back of its service's line.

**Test.** `AnswerBudgetTest.anAnswerKeepsItsTurnOnlyWhileItArrivesQuickly`.

**On the way.** Letting the second oldest read too would fail with two slow exports. Passing the turn on every 200 ms, whatever had come, would let hundreds of answers fill up side by side on a distant link,
which is the halt that the budget is there to prevent. With the floor, passing turns adds at most 320 KiB a second for each service.

**Later.** That estimate was wrong, and [turns were replaced](slow-answers-pass-budget.md). The test is now `AnswerBudgetTest.answersThatFillTheBudgetDoNotWaitForAFewSlowerOnes`.
