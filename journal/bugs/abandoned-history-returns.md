# An abandoned history could come back

**Found by** our own review, and then shown in the simulation.

**How it showed.** A node that `assume-lost` had given up returned beside an old disk, while the third node was down. The two served the old history.

**Cause.** Only the data folders recorded the new history.

**Fix.** The command also writes its depth to each `node.toml`, as `knownHistory`. A node whose disk is short of that takes only greetings, and deletes nothing, until a peer brings it the later history.
The key is written only from format 5 on, since 0.4.0 would refuse the file.

**What can't be detected.** If the files are not updated, or go back with the disks, the nodes see the very bytes of a restart.

**Cost.** One more volatile read for each frame.

**Test.** `UnnoticedOldDisksTest`, and `OperatorCommandsTest` for the files.

## Why the other cases stay

Each shows the nodes the same disks and files as a case in which they must do the opposite.

| case | its twin |
| --- | --- |
| Every folder and file is put back by hand. | A plain restart just after the copy was made, which must serve. |
| A node that was given up meets an old disk, and neither's file says so. | Those two restart before the loss, with the third down. They are a majority, and must serve. |
| A node with an old disk and an outdated file hears only from strangers. | A copy that was put back hears from nodes that were added after it, which would [overwrite it](node-of-later-history-overwrites-copy.md). |
