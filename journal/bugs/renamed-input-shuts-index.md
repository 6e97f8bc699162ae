# Renaming a saga's input, and then retiring its plan, shut an index

**Found by** an independent tester (a model), by reading. We then showed it in the simulation.

**How it showed.** One deploy renamed the input's class. The next replaced the plan by one that took the renamed class, and added an index. Both passed the check. The indexes on the input then gave 409 until the sagas from before the rename had expired.

**Cause.** An ended saga names its input's class by a hash. A rename changes no stored form, so no index is filled again, and nothing rewrote that hash. The check compares the two builds' classes, which were the same.

| option | verdict |
| --- | --- |
| Fill the index again at a rename | A deploy that changes nothing stored would give 409. |
| Have the check read every ended saga whenever a plan is retired | That is a whole retention of rows, at most deploys. |
| **Each shard notes the class that each plan last took** | Chosen. The reader then goes by what the check went by. |

**Cost.** One small row on each shard for each version of a plan whose input is indexed, new in format 7. It is read only for a saga whose plan has gone and whose own hash fits no other.

**Test.** `IndexTest.thoughThatClassWasRenamedAfterTheyHadEnded`.
