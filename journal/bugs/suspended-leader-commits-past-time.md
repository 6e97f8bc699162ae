# A leader that had been suspended could commit a time from the past

**Found** when [old readings were mended](old-readings-after-a-sleep.md), and left with a test that was expected to fail.

**Cause.** A suspended virtual machine stops both of its clocks, so nothing on it shows the gap. A turn that runs before the first frame from a peer reads a time that is behind by the whole suspension, and its "in an hour" fires that
much early. It commits if no other leader was elected meanwhile, as when the third replica is down.

**Fix.** A batch in which a handler read the time is sealed and then held, while the leader asks a follower for the confirmation that reads use. The answer carries that follower's clocks. If the time is then in doubt, or over a second further on than the handler's allows, the
leader drops all that it has not committed, and the work runs again. Clients hear what they would at a change of leader.

| option | verdict |
| --- | --- |
| A follower refuses an entry whose clock is behind | The entry is then in the leader's log. With the third replica down only that leader can win the next election, and so it commits the entry. Not built. |
| Take the acknowledgement of the batch before as the proof | It may have lain in the socket since before the suspension. Not built. |
| The round trip only while a replica is down | The third can die during the suspension. Not built. |
| The round trip for every batch | It would cover sagas' deadlines too, but adds six round trips to a checkout. Not built. |
| **The round trip for batches whose handlers read the time** | Chosen. It writes nothing, and a checkout never pays it. |

A gap used to be known only by both of a peer's clocks leaping alike. A peer that has restarted meanwhile shows no such leap, and the dead replica's old reading then outvoted it. So a peer that is newly over a second ahead can be outvoted only by a
round trip that began after that. A step of its clock looks the same, and now leaves the time in doubt for one heartbeat.

**Wrong guess.** The first version counted such events, ended all round trips at each, and dropped a batch if the count had changed. It failed six cases of `ShardClockTest`: a slow leader's two peers each ended the other's round trip.

**What remains.** A saga that starts in the moment after a suspension has its deadline, and a key its lifetime, counted from the old time. The promises assume for these that monotonic clocks keep running.

## The tolerance

Two clocks that are within a second are taken to agree, and the later is followed. With only two, a clock that is 800 ms fast looks exactly like one that is 800 ms slow, and only the later makes nothing early. A smaller margin would stop handlers on
every slow link. So the manual states it, and `ShardClockTest.ofTwoClocksWithinASecondTheLaterIsFollowed` holds it to that, in place of a test that asked for 10 ms and was expected to fail.

**Tests.** `WrongClockTest.aLeaderThatWasSuspendedCommitsNoTimeFromThePast`, and `ShardClockTest.oneRoundTripShowsThatATimeWasReadAfterASuspension`.
