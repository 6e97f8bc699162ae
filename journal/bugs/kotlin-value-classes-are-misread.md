# Kotlin's value classes are taken for their contents

**Found by** an independent tester (a model).

**How it showed.** A `kotlin.time.Duration` took 5000 for 2.5 µs, and a `UInt` took -1 for 4,294,967,295, each with 200.

**Cause.** The compiler leaves only the `long` or the `int` in the record. The metadata was read for nullability alone.

**Fix.** `KotlinRecords` refuses a property of a value class at start-up, in a query's result too. To read one rightly would take a spelling for each class, and its hidden constructor for the checks.

**Cost.** An application that has one must declare the underlying type instead, which reads what is stored.

**Test.** `checks/finds/kotlin-value-classes-are-misread`, which uses the real compiler, and `KotlinRecordsTest`.
