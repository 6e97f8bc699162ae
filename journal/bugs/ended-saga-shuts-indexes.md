# One ended saga shut all the indexes of its type

**Found by** an independent tester, on a real node. A deploy tightened an input's constructor, and the indexes gave 409. No release had this bug.

**Cause.** [The check after a deploy](mended-migration-leaves-index-wrong.md) treated an ended saga whose input can't be read like a running one.

**Fix.** It is treated like one whose input has gone. It stays as it was filed, and holds up only a new index that needs its input.

**Rejected.** Filing it by its stored JSON, which a migration or a constructor was meant to change.

**Cost.** If a migration fails on such an input, the saga keeps its earlier terms and is not listed.

**Test.** `IndexTest.anEndedSagaWhoseInputCannotBeReadStaysAsItWasFiled`.
