# A change that 0.4.0 accepted bars later deploys and restores

Found by an independent tester. It is a regression: 0.4.0 has no such rule.

**Harm.** After the upgrade from 0.4.0, `skald restore` refuses the cluster's own backup with its own code, and `skald upgrade` refuses a build that
only adds a handler. No message of the old form need be stored. Both offer `--force`, which also waives their other checks of stored work. No data is lost.

**Promise.** A cluster's backup can be restored. The manual of 0.4.0 let a message lose a field, or a build be rolled back past one.

**Trigger.** At any time on 0.4.0, a deploy or a rollback removed a field from a set's member or a map's key in a message. The upgrade itself goes
ahead, since a node of 0.4.0 checks it.

**Cause.** `Schema.obstacles` applies the rule of `ShapeChange.distinguishing` to every form in the history, even those whose field the running build already lacks.
