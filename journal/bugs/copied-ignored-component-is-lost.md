# Data in an ignored component passed for a derived value

**Found** by us, as what [an earlier fix](derived-component-blocks-undo.md) left.

**Cause.** For a class without `equals`, it was enough that the constructor made a new instance, or that `toString` agreed. A defensive copy is a new instance, and a text can hide data.

**Fix.** The constructor is run with the written value, and twice without it. `Traces` walks the three results field by field. A place where the two agree and the first differs holds data that a read would lose, so the write is refused.

**Rejected.** Comparing the written value itself, which would refuse a derived helper once its memo is filled.

**Cost.** One more run of the constructor, and the walk, for each such component that has no `equals`.

**Still open.** The walk can't see into a JDK class with neither `equals` nor a telling text, such as a cloned `MessageDigest`, and it skips `transient` fields. A component that the constructor always replaces counts as derived, even if it is then changed in place.
Each of those is also what a sound helper does when it fills a memo, and 0.4.0 ran such programs. No rule that sees only values can refuse one and accept the other, and refusing both [blocked undos](derived-component-blocks-undo.md).
For the same reason, a helper whose text changes with use is refused, as data would be. `ValueCodecTest.soIsDataThatLooksLikeAMemo` is expected to fail.

**Test.** `ValueCodecTest.dataThatNothingCanCompareIsRefusedToo` and the two after it.
We weighed walking `transient` fields too, and left them: a memo is the usual reason for one, so the refusal would mostly stop sound programs of 0.4.0.
