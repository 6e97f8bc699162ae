# The first page after an import quarantined a bystander

An independent tester (a model) found it on real processes. After half a million entries had been written to a shard, an object that paged its three
entries was quarantined for taking 104 MiB.

**Cause.** The first scan of a table sorted all its recent keys, and the watchdog charged the turn with all that its thread allocated.

**Fix.** What is allocated inside a read of the shard is excused, and so is any period of the watchdog that one read fills. One scan sorts 32,768 keys
at most. A page that has found nothing for 250 ms gives its turn up as busy, and the leader goes on in the background.

**Cost.** Two readings of the allocation counter for each read, and one for each turn.

**Test.** `ReactorTest.aHandlerIsNotBlamedForTheTimeOrTheMemoryOfOneLongRead` and `RowsTest.anImportIsSortedInStepsAndNoPageMissesAKeyMeanwhile`.

**On the way.** Excusing all time spent in reads looked simpler. But a handler that reads for ever would then keep its loop for longer than an
election takes, and hang on the next leader too.
