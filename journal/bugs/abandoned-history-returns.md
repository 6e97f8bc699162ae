# An abandoned history could come back

**Found by** our own review, and then shown in the simulation.

**How it showed.** A node that `assume-lost` had given up returned beside an old disk, while the third node was down. The two served the old history.

**Cause.** Only the data folders recorded the new history.

**Fix.** The command also writes its depth to each `node.toml`, as `knownHistory`. A node whose disk is short of that takes only greetings, and deletes nothing, until a peer brings it the later history.
The key is written only from format 5 on, since 0.4.0 would refuse the file.

**What can't be detected.** If the files are not updated, or go back with the disks, the nodes see the very bytes of a restart.

**Cost.** One more volatile read for each frame.

**Test.** `UnnoticedOldDisksTest`, and `OperatorCommandsTest` for the files.
