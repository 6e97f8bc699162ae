# `bulk cancel --step` could undo a saga that had moved on

**Found by** reading, while writing the third example.

**Cause.** The command listed sagas, and then sent plain cancels.

**Fix.** With `--step` or `--reason` it sends `Request.CancelAt` (format 3), which the leader refuses if the saga is at another step. It has a route of its own, because an
older node would ignore a parameter and cancel.

**Cost.** It is refused until every node has been upgraded from 0.2.0.

**Test.** `CancelAtStepTest`, and `OpsTest.bulkCancel*`.
