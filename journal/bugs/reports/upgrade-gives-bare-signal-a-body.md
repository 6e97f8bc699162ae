# `upgrade` accepts a body for a signal that had none, and sagas that hold it are undone

Found by an independent tester. 0.4.0 has it too.

**Harm.** A plan gets null for a signal whose type can't be null. Every saga that had taken the signal is undone with a `NullPointerException`.

**Promise.** upgrades.md: the command "checks that the build can finish all stored work", and "sees the whole stored form of ... signals". Data that a build can't read is
"never taken for a refusal". It refuses the same change to a handler's or an action's result.

**Trigger.** No fault. A wait's type goes from `Void` to a record, here with one optional field, while a running saga holds that signal.

**Cause.** `StoredTypes.add` leaves out every `Void` value, so the history has nothing to compare the new type with. Handlers and actions have `Duty.NO_RESULT`
for that, but signals have nothing, and `SagaModel.shapeOf` notes a `Void` only for children's results.
