# A data folder lost under a running node reset its objects

**Found by** an independent tester, who emptied one node's folder of three while it ran. The node went on leading with an empty store, every health route
gave 200, and a deposit of 1 replaced a balance of 100 on the two sound disks as well.

**Cause.** A failed checkpoint has the store opened again, and that opening decided from `Files.exists` whether the replica was new. Nobody told the running
replica. `Files.exists` is also false on an I/O error, so a passing fault did the same.

**Fix.** Only `LiveDatabase.start` and `discard` can make a store empty. Every opening goes through `Database.openWhole`, which requires each file and the last saved position.
After any failure the store looks at its own files, and no longer reads the error's text. `Folders.exists` lets errors through, and replaces `Files.exists` wherever absence
decides something: staging, setting aside, the identity, the founding file. A map that can't be read now stops the start, where it was taken for absent.

The log had the same fault: it went on syncing, and acknowledging, into files that had been deleted. A sync now checks that the file still has its name.
We first meant to halt the node when its folder vanished. That would also halt any test's JVM that deletes a temporary folder under an embedded node, so the log stalls instead, with the reason in the status.

**Cost.** One `stat` for each sync of the log, and a second, read-only opening each time that a store is opened. Neither was measured.

**Tests.** `StoreDamageTest`; `NodeStorageTest.nothingIsAcknowledgedIntoALogThatHasBeenDeleted` and `aMapThatCantBeReadIsNotTakenForAbsent`.
