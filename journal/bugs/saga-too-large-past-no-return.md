# A saga passed a limit just after its point of no return

**Found by** an independent tester, on real nodes. A plan paid, decided, and then wanted 101 mails. It never ended, and could not be cancelled.

**Cause.** The limits were checked as each stage was planned, which for final stages is after the decision.

**Fix.** Before it decides, a saga plans all the final work and the result that need no final step's result, and is undone if that passes a limit or names a bad key.
Planning only the first stage would have moved the bug to the second. A function that throws is left to stall in its own time, as before, since a deploy can mend it.
After the decision nothing is ever undone in one turn, so the limit on calls no longer applies, the one on bytes is for each stage, and a step's result may have
1 MiB. That also frees sagas that are stuck already.

**Cost.** Final steps' functions run twice. Work that could not be foreseen still stalls beyond 10,000 pieces or 4 MiB in a stage, as does such a result of over 1 MiB.
Launching it in parts would need the pieces stored, and that is itself the write that is too large.
Planning the stage again for each part would avoid that write, but a deploy between two parts could change the list, and the saga's row, which is written whole in each turn, would still hold every piece.
A higher limit would only move the stall. Neither was built.

**Test.** `PlansTest.aSagaThatWouldPassALimit*` and `moreCallsThan*`, which failed before.
