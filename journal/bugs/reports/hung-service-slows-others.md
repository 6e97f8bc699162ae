# A service that hangs slows the calls to another

An independent tester found it. It is a regression: 0.4.0 passes.

**Harm.** While one service does not answer, a sound one gets about 24 of its 40 calls a second, and falls ever further behind.

**Promise.** One service's trouble holds up no other. Of a budget, "those that hold most of it wait first" (configuration.md).

**Trigger.** A node has 768 MiB and eight shards. The silent service has 30 calls of 900 KB, and those of the sound one have 40 KB. (With about 70 such calls, 0.4.0 halts instead.)

**Cause,** from reading the code. Since be83825c all services share `Use.CALLS`, with an account for each shard and service. Each of the silent service's accounts may take one more large call while it holds less than twice what is free, so together they fill the budget.
The sound service is left with `BodyBudget.ASSURED_BYTES`, 64 KiB, which is one or two calls for each shard.
