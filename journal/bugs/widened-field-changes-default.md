# A default may go from zero to none, which changes stored objects

**Found by** an independent tester (a model). It is a sibling of [new-initial-state-changes-stored-objects](new-initial-state-changes-stored-objects.md).

**Harm.** Two stored wallets showed an overdraft of 0. After a deploy that the check passed, the one that had had no turn showed none, which its handler takes for no limit. It then paid out 1,000 cents from a balance of 5, while the other refused.

**Promise.** `docs/upgrades.md` says that the command refuses a build that "changes the value that stored records get for an added field".

**Trigger.** One deploy adds `long overdraft`, which is 0 in the initial state. A later one makes it an `Optional<Long>`, which is empty there.

**Seen** in 2 runs of 2. With `Optional.of(0L)` it passes. The check is `checks/finds/widened-field-changes-default`.

**Cause** (read). `Defaults` makes no note for a null, nor for 0, false, an empty string or an empty container, so it takes them for one value. [The design](../check-and-reader.md) says so, but the manual does not.

**Siblings** (read). The opposite change, from null to 0 or false. A stored step's added `int` that becomes optional gives its undo null in place of 0. An added list that becomes `@Nullable` reads as null in place of empty. The last two need no change of any initial state.

**Open.**
