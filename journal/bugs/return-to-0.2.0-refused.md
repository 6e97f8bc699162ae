# A directory on the new release refused every build on 0.2.0

**Found** by us, in looking for what else stands in the way back during a roll.

**Cause.** A manifest of 0.2.0 has no shapes. The comparison took that for a state that had lost everything.

**Fix.** A shape that the build does not tell is not compared. The names of a state's fields and the migrations still are.

**Test.** `SchemaTest.aBuildOnTheLastReleaseMayFollowThoughItTellsNoShapes`, which failed with "It changes the state of wallet at /".
