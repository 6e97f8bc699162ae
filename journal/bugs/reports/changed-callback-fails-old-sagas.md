# An accepted change of a callback's result fails every running saga of the old plan

Found by an independent tester. 0.4.0 has it too.

**Harm.** After an upgrade that `skald upgrade` accepts, a saga that was running can't complete. Past its point of no return it stalls
with `ClassCastException`, its debit made and its callback never run. By reading, one with no such point is undone.

**Promise.** upgrades.md: the command "checks that the build can finish all stored work", a result may gain a field, and running sagas keep their plans.

**Trigger.** No fault. The build adds plan 2 beside plan 1. Plan 2 returns a new class with the old one's fields and an optional one more,
and the handler's callback now takes that class. Nothing starts plan 1 any more, so the compiler has no complaint.

**Cause.** The check compares stored shapes, which fit. But `Planner.encodeResult` writes the old plan's Java value with the callback's present
codec (`callback.resultCodec().toStore(value)`), which casts it. Storing a value of another class by its own class would let the callback read it.
