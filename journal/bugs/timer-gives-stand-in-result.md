# An action's timer gave a stand-in result, which was stored

**Found by** an independent tester (a model), and long [kept as an assumption](../unavoidable-limits.md#an-actions-result).

**How it showed.** An action timed out `charge.thenApply(...)` with "not charged", and combined that with a slower stage. The charge's answer came meanwhile, so the result was accepted. The saga completed with it, and an undo would have been given it.

**Cause.** A result had only to come after its effect was applied. Only a time-out of the effect's very stage was noticed.

**Fix.** The stages that an attempt gives already know [where they came from](../one-effect.md#an-actions-own-timer), for hand-overs. They now also know when they were ended by hand. A result is refused if it leads back to the effect, but only through stages that were ended before the answer had been delivered. The attempt is repeated under its key.

**Why earlier designs failed.** Requiring every result to derive from the effect stalls `thenApplyAsync` and an action's own futures. Barring every timed-out stage stalls `charge.thenCompose(confirm).completeOnTimeout(...)`, which is sound. The order of the time-out and the answer tells those apart.

**Cost.** One atomic increment for each delivery, and a walk over the result's few stages. An `HttpAction` runs none of it. An action that goes on from a timed-out stage, and then reads the answer in a way that has no lineage, is repeated until its service is quicker than its timer.

**Left.** A timer on a future that Skald did not make can't be seen. [A second run](own-future-hides-timer.md) later closed most of that.

**Tests.** `CallOutcomesTest.norIsOneThatTookThePlaceOfADerivedStages`, and the three after it.
