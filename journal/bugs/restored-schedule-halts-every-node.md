# A schedule set during a recovery halted every node

**Found by** an independent tester, on three real nodes.

**How it showed.** A schedule was set during a recovery. Its turn read `dueAt()` and made a call with a callback. Every leader that then read the
call's row halted with "a number is out of range: -1", and did so again after each restart.

**Cause.** Such a turn has the epoch `Restores.RENAMED`, which is -2. `ReplyTo` wrote the epoch plus one as a 64-bit number, and read it with
`Input.varint`, which refuses negative ones. The offset was chosen when -1 was the least epoch.

**Fix.** `Epochs` is the one encoding for messages and callbacks, and reads every int that it writes. The bytes are unchanged, so the rows that
0.4.0 stored are now read. Calls, sagas and schedules already read their epochs as signed.

**Cost.** None.

**Test.** `EpochsTest`.
