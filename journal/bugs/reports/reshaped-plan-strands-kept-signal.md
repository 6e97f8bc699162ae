# `upgrade` accepts a build that can't read a kept signal, if the plan's steps change too

Found by an independent tester. 0.4.0 has it too. It is a sibling of `retired-version-blocks-signals`.

**Harm.** A refused signal, whose sender has already paid, is retried and taken, but can't be read. Its saga stalls and is undone at its deadline, and then nothing lists the signal.

**Promise.** upgrades.md: the command "checks that the build can finish all stored work", including "a message that is on its way, parked or refused", and refuses a rename with no migration.

**Trigger.** No fault. A handler's signal is kept as refused. While no saga of the plan runs, a deploy adds a step under the same version, and renames a field of the signal. Without the added step, it is rightly refused.

**Cause.** `Parts.signals` is met by any plan of that version. But `StoredTypes` files a signal's form under `plan.part()`, which holds the plan's shape, so the two forms are never compared.
