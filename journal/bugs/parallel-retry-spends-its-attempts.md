# Checking new keys used up an action's attempts

**Found by** an independent tester. Twenty items were billed side by side, half of the charges got one 503, and with three attempts the action gave up half done. 0.2.0 finished.

**Cause.** Since [the check covered keys beside another request](random-key-beside-another-request.md), each new key that was asked for early needed its own confirmation. An attempt confirms one, and only the first such attempt was free.

**Fix.** Once an attempt has confirmed a key, it checks no other, as was so before that change.

**Rejected.** Making every confirming attempt free. A batch could then need an attempt for each item, and repeat its look-ups in each.

**Cost.** A random key passes in an attempt that has confirmed a fixed one.

**Test.** `ParallelRequestsTest`. Its first version passed without the fix, since the confirmed key also came first in the next attempt. It now reverses the order of the answers.
`aRandomKeyIsNotSentAgainAfterAFixedOneWasConfirmed` shows the cost, and is expected to fail.
