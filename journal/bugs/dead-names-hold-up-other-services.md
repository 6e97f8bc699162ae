# One service's dead host names stopped another's calls

**Found by** an independent tester. A hundred webhook hosts whose look-ups timed out kept a payment from being sent.

**Cause.** All of a loop's services shared 16 threads for look-ups. Connections had a like fault: once they ran out, the reserve was divided by hosts, so a service with many hanging hosts left another only one.

**Fix.** Each service has its own threads for look-ups, up to 512 on a node, so a hundred dead names do not hold up its own sound ones either. The reserve of connections is divided by services first.

**Cost.** One thread for each look-up that hangs.

**Test.** `TroubledHostsTest`.
