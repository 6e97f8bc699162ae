# Adding up a wide stage's results stalls its saga

An independent tester found it. It is a regression: 0.4.0 passes.

**Harm.** A saga that has made all its payments is quarantined past its point of no return. `skald retry` does not help, and each try stops the event loop for 500 ms.

**Promise.** Every saga ends, and a final stage may have about 100,000 pieces (limits.md).

**Trigger.** A plan adds up 95,000 integer results of a `finishAll`. No fault is needed. The number depends on the machine: on ours 60,000 passed and 90,000 failed.

**Cause.** Since 664a9cc3 each result is read in its own `useShard`, with its own `SpareStack.require`. `Watchdog.charge` excuses only a read that lasts from one look to the next, so all these short ones count against `handlerTimeout`. 0.4.0 made one long read, which was excused.
