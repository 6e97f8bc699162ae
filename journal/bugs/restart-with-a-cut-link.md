# A node that restarted with one link cut never became healthy

**Found by** the project's own tests, and listed as a known issue.

**How it showed.** Its replicas waited to hear from the peer behind the cut. That peer was never left out, since the third member reached it.

**Cause.** The restart guard needs every peer's report, and replication's messages are never relayed.

**Fix.** After 1.5 s, a replica that has not caught up also sends its probe through the other members, to each peer that has not answered directly. The report comes back the same way. To the guard that is only a late message, which it has always had to bear.
A replica that is probed by such a detour would rather not lead, since the prober could not catch up from it. Detours are sent from format 7 on.

**Cost.** A few small frames a tick while a replica catches up beside a silent peer, and perhaps one hand-over.

**Test.** `RelayTest.aNodeThatRestartsWithACutLinkServesAndBecomesHealthy`, which had been expected to fail.

**Wrong guess.** That the reports were all that was missing. With them the node joined every group, and still failed `/health`: one of its shards was led by the peer behind the cut.
