# Two replicas that had cleared their logs waited for each other

**Found by** `StormTest`, at seeds 14,810 and 19,446. The test had been taught to empty a disk when it met this.

**Cause.** One replica was rebuilding and left out. A second lost its files, and cleared its log on the leader's proof that the first was out. The leader then logged the first one's return, and so could prove nothing more.
If both restarted, each waited for the other to be sound, with no file to put back.

**Fix.** A leader takes a member back only once the other follower has caught up since its last start. It goes by an answer to a message sent after that follower's last probe, so a late answer from its earlier run does not count.
The other way was a second kind of mark, which needs a new encoding.

**What remains.** The third replica can still lose its proof if it crashes within a tick of the exclusion's commit, or if a return from an earlier leader is still on its way to it. Emptying both disks ends that wait. [Both were narrowed later](proof-of-exclusion-forgotten.md).

**Cost.** At most a heartbeat, since the return could not commit without that follower anyway.

**Tests.** `MissingStoresTest.twoClearedLogsHealAfterBothTheirNodesRestart`, the model's `HASTY_RETURN`, and `StormTest` without its workaround.
