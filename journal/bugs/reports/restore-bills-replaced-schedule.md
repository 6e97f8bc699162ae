# A restore bills every period again, if the interval had been set anew

Found by an independent tester. 0.4.0 made one such charge. Now there is one for each period since the backup.

**Harm.** Periods that the lost cluster had billed are charged again under other keys, and those calls are not listed.

**Promise.** Tidewell's requirement: nobody is charged twice. The names come from `turn.dueAt()`, as backup.md advises, and the client repeats her request before calls are released. That page does warn of a purchase that comes back under another name, but here Skald makes the name.

**Trigger.** An interval is set anew after the backup, and the cluster is restored.

**Cause.** The backup's schedule catches up as soon as the cluster starts, before a client can repeat her change. Its calls have names, so they count as safe and are sent on release, but the lost cluster never used those due times.
