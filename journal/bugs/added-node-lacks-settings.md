# An added node lacked some of the first one's settings

**Found by** an independent tester. `add-node` succeeded, but the node had no `http.idleTimeout`, and exited for want of the files that `[backup]` names.

**Cause.** `NodeSetup` listed what to copy from `[http]`, and the list had not grown with the table. It knew only token files.

**Fix.** It copies everything but what belongs to one node. Each file that the settings name is copied if it lies in the first node's folder, and shared otherwise. One that is not on this machine keeps its name, and the command says so. That also mends an `http.certificate` in the first node's folder, which was replaced by `node.crt` in silence.

Paths in `[app]` are not copied: Skald does not know which values are paths.

**Test.** `TokenCommandsTest.anAddedNodeHasTheFirstOnesSettingsAndTheFilesThatTheyName`, and the check.
