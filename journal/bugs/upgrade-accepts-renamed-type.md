# `skald upgrade` takes a build that renames an object type, and every such object starts again

**Found by** an independent tester (a model).

**Harm.** Sagas and events address an object by its handler's class, so they go on working, but on the initial state. A wallet of 500 cents got 1 more, and its saga answered a balance of 1. Nothing is listed. The stored objects can no longer be read or deleted under that build, and both names then hold part of the money.

**Promise.** `docs/upgrades.md`: the command refuses a build that may rename a field or a collection, or that lacks what stored work needs. Its table has no row for an object type, and no page says that a type's name must stay. The brief promises that nothing acknowledged is lost.

**Trigger.** `object("wallet", ...)` becomes `object("account", ...)`, with the same class, in a running cluster, and with no `--force`.

**Seen** in 2 runs of 2. With the name kept, the balance was 501 (one run). The check is `checks/finds/upgrade-accepts-renamed-type`.

**Cause** (read). `Schema.unreadableBy` goes through the new build's values, so a state that the build lacks is never compared. `collectionsReplacedBy` has the rule for a rename, but only for collections. The census of stored work counts no object at rest.

**Siblings** (read). `RestoreCheck` uses the same comparison for `restore --classpath`. A type that is only removed keeps its data on the disks, where no handler can delete it. A renamed saga type would free its used ids.

**Fix.** The rule for collections now covers object types (`Schema.statesReplacedBy`): a build that lacks a type which the cluster has had, and adds one, is refused. A forced deploy records the loss, so it bars no later build.

**Cost.** A cluster that has ever dropped a type needs `--force` once when it next adds one, or must keep the old type declared. Matching the two by shape was rejected, since a rename may come with a new field. Sagas may still be renamed: a new name with new ids is how one is retired.

**Test.** `SchemaTest.soMayAnObjectType`.
