# A leader's plain crash makes a second of the archive unrestorable

**Found by** an independent tester. It is a regression: 84efea080 passed, in one run. `short-suspension-fails-seeds.md` gives it as a cost, by arithmetic, but the manual does not.

**Harm.** Small. `restore --at` gives the second before the one asked for, so it lacks a second of acknowledged writes. It says so, but blames a wrong clock or a suspended machine, and there was neither.

**Promise.** `docs/backup.md`: "You can then restore any second since the oldest backup that is kept". The only doubts that it names are a suspended leader, and clocks that differ while a replica is down.

**Trigger.** Three nodes with right clocks take 60 deposits a second. One is killed 60 ms before a whole second.

**Seen.** That second was withheld in 2 runs of 2, and the next two were given. With the kill 600 ms before the second, all three were given.

**Cause,** read. A new leader adds 250 ms to the last batch's date, and `CutTiming`'s constructor doubts the next cut if that passes a whole second.

**Sibling,** read. A cluster that loses its other disks just after that cut has a latest second that is in doubt, so the restore loses more than it did.

**Test.** `checks/finds/leader-crash-withholds-second`.

**Open.** A new leader can't tell a crash from a suspension that was followed by one, so withholding the second is the safe course. The manual and the message now name this cause.
