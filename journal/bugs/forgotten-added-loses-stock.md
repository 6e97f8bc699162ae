# A build that forgets an `@Added` gives stored work zero

**Found by** an independent tester (a model).

**How it showed.** One deploy added `@Added("1") int units` to a step. The next migrated the step with an old type that lacked the annotation. Ten cancelled sales then gave back nothing.

**Cause.** The check asked for an added field's value only in states and collections, and stored work took zero.

**Fix.** A reader that drops an `@Added` which a written shape has is refused, unless it is a shape that the cluster has run, which is a rollback. A changed value is refused through `Defaults`. See [the design](../check-and-reader.md).

**Cost.** The annotation must stay even if no stored value lacks the field any more.

**Test.** `DefaultsTest.soDoesStoredWork`.
