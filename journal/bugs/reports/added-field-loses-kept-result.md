**Harm:** a regression. The repeat of a keyed call gets 410, though no migration has come since. A saga's result was given rightly.

**Promise:** a repeat under one key or saga id gets the first answer. A field may be added without a migration.

**Trigger:** plain use. A result's record once had a migration, and has a Jackson annotation such as `@JsonFormat`. A deploy adds an optional field to it.

**Seen** by an independent tester. The control deploys the same code again.

**Cause** (read): the type hash of a class that is not plain covers its fields. `KeptResults.isOutdated` takes any other hash for an earlier version, and `ofCall` then finds no migration from it.
