# After a setting had changed, an upgrade was refused for stating the true default

**Found by** an independent tester (a model), as a lead, in an unreleased fix.

**How it showed.** A deploy added a limit of 100 from a setting, which then became 7. Stored wallets still read 100. `skald upgrade` refused `@Added("100")`, though its message asks for the former value, and took `@Added("7")`. No stored value changed.

**Cause.** The check compared the new build with the running builds' manifests, which follow the setting. The reader goes by [each shard's first values](setting-changes-stored-states.md). The tester saw it only after a restore, but a restart with the new setting is enough.

**Fix.** The directory also describes the defaults that its own shard gives. A field is refused only if its new default differs from both. The running build's must still pass, or no deploy could follow a change of the setting. So `@Added("7")` is taken, and the first value outranks it, as the manual now says.

**Cost.** One walk over the initial state at an announcement, for the types whose first values differ. Nothing is stored.

**Test.** `FirstValuesTest.anUpgradeMayStateTheFirstValueAfterASettingHasChanged`.

[A sibling](setting-fills-empty-field.md) changed a field that had first been empty.
