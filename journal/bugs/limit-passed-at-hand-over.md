# A limit in flight was passed when a leader ended

**Found by** an independent tester. With a limit of 12, the service had 14 to 16 requests open after a hand-over or a split.

**Cause.** `Permits` went with its leader, while the requests stayed open. The permit server forgot them after a second, or, if it was new, never heard of them.

**Fix.** When a leader ends, its attempts may begin nothing more, and its node goes on reporting them until they are over. It reports to every replica of the server's shard, since it
can hear no answer. It uses a new name, or permits that were granted and never received would be held for as long as one stuck thread. By reading, two more ways were closed:
a new server listened for 0.4 s though a holder may be silent for 1 s, and a server whose own loop had stood still forgot every holder at once.

**Cost.** An ended leader's calls count twice for a second. A new server of a limit in flight deals after 1 s, not 0.4 s.

**Test.** `DeclaredLimitsTest.callsOfLeadersThatHaveEndedStillCountAsInFlight` saw 14 without the fix. The two ways found by reading have no test of their own.
