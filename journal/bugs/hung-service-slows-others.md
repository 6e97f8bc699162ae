# A service that hung slowed the calls to another

**Found by** an independent tester, on a real node. [The node's budgets](../memory-budgets.md) had caused it, and no release has it.

**How it showed.** A node of 768 MiB had eight shards. While one service left 30 calls of 900 KB unanswered, a sound one got about 24 of its 40 calls a second.

**Cause.** An account stops at twice what is free, which leaves a third of a budget if one holder is stuck. But a service has an account on each shard, and they are all stuck together. Eight left at most a seventeenth, and their last calls took that.

**Fix.** A service's accounts form a group, and each counts the group's holdings on top of its own. An action's size may be known only after it has begun, so a group can still overdraw the budget. Each therefore also has an equal part of half the budget, which it may take whatever the others hold.

**Cost.** One service's calls get a half to two thirds of the budget, where they got nearly all. Once it is spent, the other services may pass it by less than half.

**Test.** `BudgetTest.aGroupLeavesRoomHoweverManyAccountsItHas` and `aGroupHasItsPartThoughAnotherHasOverdrawnTheBudget`.
