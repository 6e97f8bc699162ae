# A callback's new class failed the old plan's sagas

**Found by** an independent tester. After an accepted upgrade, a saga stalled past its point of no return with a `ClassCastException`. One with no such point was undone.

**Cause.** The upgrade's check compares stored shapes, but the saga wrote its Java value with the callback's present codec, which casts it.

**Fix.** `CallbackResults` stores a result of another type by its own classes, so the callback reads it as it would one that the old build had stored. A result whose class is a migration's old type goes through that migration.
A plain `instanceof` would miss a `List<Receipt>`. Falling back on any failed write would let through values that are rightly refused, so the type is compared first, with its arguments.

**Cost.** One walk over a generic result, only for a saga with a callback. Not measured.

**Test.** `ChangedCallbackTest`.
