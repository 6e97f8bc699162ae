# A node that was added after a copy overwrote the copy's later writes

**Found** while [`add-node` was mended](add-node-reuses-folder-of-later-history.md), and left open then. A stopped cluster of three is copied, grows to four, and is put back to the copy, which takes writes.
Someone then starts the old n4, or its supervisor does. On real nodes, wallets with a confirmed 101 read 11, and two founders halted. With the fix all twelve kept 101.

**Cause.** A valid certificate counted as membership. n4's map had later epochs and its logs had higher terms, so the founders took its history for their own future.

**Fix.** `Strangers` drops the frames of a node that the map names neither as a node nor as a replica. A real newcomer is listed by the directory before it starts, so every node hears of it with its next
report. A node that was down meanwhile hears from any node that it knows. No frame or file has changed.

Two kinds of node have nobody to ask:

- An empty disk believes anyone until the directory has answered it. It has nothing to lose, and `skald found` counts on empty founders hearing of a cluster that has left them.
- A node that was down while all that it knew were replaced. It believes a stranger after 30 s without the directory, and only if that stranger's directory has a majority on unknown nodes. Otherwise a known node
  would be running the directory, and would tell it.

The 30 s are counted in heartbeats, so that a paused process does not wake up credulous. The stranger's word is kept until then, since a directory that needs this node can't repeat it.

**Cost.** One look-up in the map for each frame. A new node's first frames may be dropped, for up to a second. A node that has outlived all its peers rejoins 30 s later. None was measured.

**What remains.** Each takes a second slip or fault.

- The old history had moved its directory to added nodes, and the copy's own directory is down for 30 s while they run. Or a founder starts with an empty disk while they run.
- The copy is given a new node with the old one's number, while the old one runs.
- A copy of a grown cluster whose ports have been edited, so that it runs beside the original, dials the original's added nodes. Both histories list them, and the two are alike in every stored byte.
  Comparing a node's own address with the one that its peer has for it would tell, but each node's file may give other addresses, as for a proxy. Use a backup for a second cluster: it gets its own authority.

A mark of the history in every map was weighed, and would not close these: at the moment of the copy both histories have the same mark, and a node can't tell being put back from being restarted.

**Later.** "A known node would tell it" was wrong when that node is down, and [the rule was changed](old-disk-ignores-its-only-peer.md).

**Weighed, and not built.** An empty disk could wait 30 s as others do. That only turns its case into that of a founder that is alone, and delays every replaced disk whose fellow founders have gone.
Closing all three seems to need the directory to record each run of each node, so that a stranger can be asked whether it knows this disk's last one.

**Test.** `StrangersTest`. Its first test failed with one added node and with three, and the other two guard the nodes that were down.
