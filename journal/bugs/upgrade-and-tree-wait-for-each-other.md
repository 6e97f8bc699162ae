# An upgrade and a tree of sagas waited for each other

**Found** as [child sagas](../child-sagas.md) were designed. One child held the result of an action that the next build lacked. Its sibling was held back until that build came, so the upgrade timed out.

**Cause.** Only a saga that itself holds up a deploy may go on using what is leaving. A child does not know what its siblings hold.

**Fix.** Before it refuses, the check lets all trees that have begun use any part, and holds back new ones. It then closes that again and counts once more, so no tree can be stranded.
The announcement says this with a part that no build has, which needs no new format.

**Cost.** A refusal comes 15 s later, and new trees wait for that long.

**Test.** `UpgradeCheckTest.aTreeThatHasBegunToUseALeavingActionMayFinish`.
