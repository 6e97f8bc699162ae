# One slow clock makes the console show a dead archive as current

**Found by** an independent tester, in Chromium. It was not run on 0.6.0, whose tile also goes by one node's clock.

**Harm.** The tile says "0 ms ago" and does not warn, while nothing is archived. Its time of day is right, and the alert does not use that clock.

**Promise.** The tile gives the age of the restorable time, and warns beyond a minute.

**Trigger.** n1's clock is an hour slow, and the bucket goes down. The console is opened on n2.

**Seen.** The tile said "0 ms ago" with the archive 66 s behind, in 2 runs of 2. With a right clock it warned.

**Cause,** read. `archiveTile` subtracts from the wall clock of the node that has the greatest figure. Once the archive stands, all have the same figure, so that is the first node.

**Siblings,** read. A fast clock on that node gives a false warning.

**Fix.** The tile goes by the median clock of the nodes that it shows, so one wrong clock of three moves it neither way. Of two it takes the later, since a false warning does less harm than a missing one. It costs a sort for each refresh.

**Rejected,** by reasoning. The browser's clock is one clock too.

**Test.** `ConsoleTest#oneWrongClockDoesNotDecideWhetherTheArchiveIsLate`, and `checks/finds/slow-clock-hides-archive-lag`.
