# Undoing a wide saga is quadratic

**Found by** an independent tester (a model). A tree's undos fell from about 25,000 a second to a few thousand, with one pause of 5 s.

**Cause** (confirmed). Each undo's reply had the saga proceed, which walks all its branches several times. Replies to steps had a short cut, but even that saved the row, whose size was worked out by another walk.

**Fix.** A reply that leaves another branch of its stage open changes nothing else, so the saga only saves its progress. The search for that branch goes on from where it last ended. The bound on the branches' size is kept until more than their states have changed.

| CPU-ms to apply two stages and undo them, in the test kit | before | after |
| --- | --- | --- |
| 2,400 steps a stage, the last two of four runs on a busy machine | 448, 424 | 69, 55 |

**What is left.** Each batch that changes a wide saga still logs its whole row. A failed undo, or the outcome of a call in doubt, still walks the branches, of which there are at most 5,000.

**Test.** `WideUndosTest` checks that the short cut keeps the order of stages. No test fails for the time alone, since tests assert no speeds.
