# A connector that was made again under another name applied a dead letter

**Found by** an independent tester. A bonus became a dead letter, since the sink listed only `deposit`. Its successor, with a new name and both handlers, paid it.

**Cause.** The refusal was stored under `deposit`, so the bonus matched neither its sink nor its handler.

**Fix.** The key of a sink with several handlers ends in their hashes. A stand-in's refusal holds for any sink that lists the handler that it is stored under.

**Rejected.** Storing it under the handler that the record names. Two sinks may share a topic, each with one handler. The first would then bar the second's records.

**Not covered.** A new name with other handlers can't be told from such a second sink, so it needs `skald.former.handlers`. Another object, key or timestamp can't be told from another record.

**Cost.** Eight bytes in each key for each handler of such a sink, as far as the key's 512 bytes allow.

**Test.** `PipelineTest.anUnreadRecordStaysADeadLetterForEverySinkThatListsTheSameHandler`.
