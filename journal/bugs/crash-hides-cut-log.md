# A crash hid that a log had been cut

**Found by** an independent tester, on real nodes. We had listed it as a [price](../lost-files.md#the-price) of the design.

**How it showed.** One node was down while ten deposits were confirmed. The other two lost their logs' last segments, and one was killed just after it had noticed. The wallet then held 1, and every node was steady.

**Cause.** Recovery deleted `log/end` and set the later segments aside, which were all the evidence. The mark "rebuilding" was only in memory until a background thread had made a segment. On a full disk that could be for ever.

**Fix.** The knowledge of a loss is durable before its evidence goes. `Cut` first replaces `log/end` with one that names the next segment, whose opening carries the marks. Until that is written, every start finds a log that is shorter than its mark.
Once it is, the mark is true, so nothing has to be cleared. The file is replaced by a rename, since a torn one would be no evidence. Its encoding is unchanged.

We rejected writing the opening during recovery: it takes the place of a damaged segment, so the evidence would still go first. The cut is made by the thread that prepares segments, which retries, so a node still starts on a full disk.

**Cost.** Two syncs, after damage only.

**Test.** `CutLogTest` cuts the power at every pair of points in two starts, and starts on a full disk.
