# The changelog's own steps bar the way back

**Found by** an independent tester (a model).

**How it showed.** With one node of three on 0.6.0, the command of 0.5.0 refused to go back. The changelog had asked for an `Optional` result, and 0.6.0 described Kotlin's nullable fields in a new way.

**Cause.** The first upgraded node adds its shapes to all that has been written, and the older release's shapes did not fit them.

**Fix.** That command can't be changed. This release asks for no widening, and puts what it adds to a manifest [where 0.6.0 passes over it](../check-and-reader.md).

**Test.** `checks/finds/changelog-steps-bar-going-back` now rolls from 0.6.0, with every kind of type that this release describes anew. A first port kept the change to `Optional` and failed, rightly: that is a widening, and no longer a step of the changelog.
