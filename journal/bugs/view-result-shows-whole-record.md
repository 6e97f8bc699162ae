# A result declared as a view showed every field of the record behind it

**Found** by an independent tester. A query declared an interface with one getter and returned the state. 0.2.0 answered with that field, and the next build with the password's hash too. An adapter class or a lambda got 500.
A superclass or an abstract class as the declared type showed too much in the same way, and so did lists, arrays, maps and optionals of views.

**Cause.** The fix for [empty answers](interface-result-answered-empty.md) wrote every result by the class that it has.

**Fix.** `Views` finds a declared type that has something of its own to show and no type tag, and such a result is written as declared, as in 0.2.0. That holds for a sealed interface with a getter too: showing it whole
could give away a field. The writer has a mapper of its own, since Jackson's cache would otherwise let the first use of a type decide for the rest.

**Not affected.** States, sagas' results and published results have always gone by the value's class. So has a view in a record's field or in a `Stream`, which shows the whole value, as it did in 0.2.0.

**Cost.** One mapper for each handler with such a result, made at its first answer.

**Test.** `CodecTest.aResultDeclaredAsAViewShowsOnlyTheView`.
