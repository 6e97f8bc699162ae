# A command's result that a saga had stored was not migrated

**Found** by an independent tester. A seller who was owed 2,500 cents across an upgrade got 25.

**Cause.** Only steps' and callbacks' results had their migrations, on the belief that a command's result goes only to clients. A command can be a saga's final step.

**Fix.** A command's result has its migrations. Its type is not checked at start-up, since most commands do only answer clients; a migrated record inside a result holds up the step that would store it.

That alone would convert twice what 0.2.0 stored in the new form, which has no tag. New results have the [seal](document-with-version-field.md). One without it is read as the single version that fits it, and if
several do, the saga waits and is listed.

A null result used to be handed to the migration, which then failed. It now stays null.

**Cost.** During a roll from 0.2.0, a node that still runs it can't read a command's result that has a tag, so that saga waits for the roll. Holding the tag back until format 3 would have left those results ambiguous for good.

**Test.** `MigratedValuesTest.aCommandsResultThatASagaHoldsIsMigratedOnce`, and `MigrationsTest.aCommandsResultFromAnEarlierFormatIsMigratedOnlyIfItsVersionIsPlain`.
