# A handler's first hang holds up its loop

It is a known gap, and stays open. `ResumedHandlerTest.aFirstHangHoldsUpNoOtherObject` is expected to fail.

**Cause.** A handler runs on the loop's own thread until it has been seen to be slow. We weighed three ways out, and built none.

- Giving the loop a new thread sooner, say after 50 ms, drops the shard's open batch and parks the old thread for good, since it would return into the middle of the loop's work. Every turn that is
  merely slow would then cost a thread, and a node halts at 256.
- Running a handler beside the loop until it has proved quick does not help, because a hang usually depends on the key or the message.
- Running every handler beside the loop would end it, at a hand-over between threads for each turn and each read. Undos and quick steps also rely on running at once.
