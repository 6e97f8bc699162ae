# After a restore, a final step with a fallback hung its event loop

**Found by** the drill that restores the whole test application, at seeds 103, 257 and 341. We had set that drill aside because its sweeps timed out, and guessed that it was only slow. One dump of its threads showed the cause.

**Cause.** Two of our own fixes met. One has a saga in doubt wait for an operator once a try is applied. The other gives a saga a timer between its final stages. A saga that did both was due again as soon as it was saved, and its leader did nothing else, for ever.

**Fix.** A waiting saga's timer is five minutes off. The dismissal wakes it.

**Test.** `RestoredCoursesTest.aFinalStepWaitsForTheOperatorWithoutStoppingItsShard`, and `RecoveryDrill`.
