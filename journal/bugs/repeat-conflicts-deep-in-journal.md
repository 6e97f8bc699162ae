# A repeat got 409 once its first body lay far back in the journal

An independent tester (a model) found it while trying to break [the comparison of repeats by value](set-order-repeat-conflicts.md). A repeat with
its set in another order got 409, "had no effect", for a payment that 0.2.0 took 4,096 commits earlier, and for an ended saga with 8 MiB of journal.

**Cause.** `Journal.bodyOf` gave null both when the body was gone and when it had read its 8 MiB, and null was taken for "another body". The same
limit gave 410 for good to a journal cursor of 0.2.0.

**Fix.** A search that reaches the limit answers 503, which settles nothing. The leader remembers how far it came, so each repeat goes further and
the last gets the true answer. Cursors use the same search. A handler's signal has no client to repeat it, and was at first
listed for an operator, which [lost its callback](late-signal-loses-callback.md).

**Cost.** One more attempt for each 8 MiB, also for a true conflict. A leader keeps up to 4,096 places in memory, and a new leader begins again.

**Test.** `SameValueTest.repeatsFinishTheSearchOfALongJournal`. The cursor and the handler's signal have no test of their own.

**On the way.** A pointer to the start in the saga's row would have done nothing for what is already stored, and a higher limit only moves the
edge and holds the loop for longer. A handler's signal with an unknown outcome was deferred, which would have lost it here: an ended saga stores no
queue.
