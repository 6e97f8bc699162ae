# Kotlin can't use `@Added`

**Found by** an independent tester (a model).

**How it showed.** The compiler refused the annotation on a `@JvmRecord`'s property, with every use-site target.

**Cause.** Its only target was the record component, which Kotlin lacks.

**Fix.** It may be on the field too, and `TypeResolver.addedOf` looks there. So does the reader of the oldest formats.

**Test.** `checks/finds/kotlin-cannot-declare-added-field`, which uses the real compiler.
