# An added field with `storeAs` passes the check, and stops stored objects

**Found by** an independent tester (a model).

**How it showed.** A record in a list gained a `BitSet` that is stored as a `long[]`. The deploy passed, stored objects answered 500, and the rollback was refused.

**Cause.** A converted class has its stored form's shape, and the check took every list to have an empty value. The reader has none for a converted class.

**Fix.** The record's shape marks such a field, and the check asks for `@Added`. The same goes for a field of stored work that Kotlin declares not null, and that has no zero. A cluster that is stuck goes on under a build with `@Added`.

**Rejected.** Converting the empty list would suit a `BitSet`, but would guess for a point that is stored as two numbers.

**Test.** `AcceptedChangesTest`.
