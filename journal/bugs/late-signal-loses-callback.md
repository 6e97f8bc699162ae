# A handler's late signal to a long saga never got its callback

**Found by** an independent tester, on real nodes, before the change that caused it was released. A second approver signalled a saga of 500 steps that had ended,
and waited for ever.

**Cause.** [A search of the journal](repeat-conflicts-deep-in-journal.md) stops after 8 MiB and asks for a repeat. A handler's signal was then set aside for an operator,
with no answer.

**Fix.** The shard posts the signal to the saga again, so the search goes on in a later turn, and under any leader. Since nobody gives up on such a repeat, every search
must end: when the bookmarks are full, one that is in use is no longer ousted, and the newcomer waits for room.

**Cost.** A turn for each 8 MiB. The callback may come after those of the sender's later messages to that saga.

**Later.** That cost broke the promise of order: a signal's callback came after that of the cancel which followed it. A handler's signal is no longer posted again. If one turn's search does not
find the first signal, the two are compared by their hashes, as they are once the journal has expired. So an equal value in other JSON can be refused as too late, after a migration or if 0.2.0 took the first.
Holding the later messages back instead would need a queue and a timer in a saga that has ended. `itsCallbackComesBeforeThatOfALaterMessage` failed before.

**Test.** `LateSignalTest`, which failed before. No test fills the 4,096 bookmarks.
