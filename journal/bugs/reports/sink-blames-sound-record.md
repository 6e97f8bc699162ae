**Harm** Crash, and a misleading status. The sink's task fails on sound records, and names one of a few bytes as too large. An operator who skips it, as kafka.md says, loses a sound record.

**Promise** N1 and N5. kafka.md: "A failed task's status names the record".

**Trigger** Plain use. The sink reaches Skald through a proxy that takes bodies of up to 1 MiB, as nginx does by default. A backlog has records of 400 and 700 KB, each of which would pass alone.

**Seen** By an independent tester, in 3 runs of 3. The control passes.

**Cause** `Lane.take` adds a record while the batch is under 512 KiB, so a batch can have 1.5 MiB. `Lane.attempt` charges a refusal of the whole batch to its first record, and does not halve the batch as the Java client does.

**Siblings** Not run. Many small records with long keys, since only values are counted.
