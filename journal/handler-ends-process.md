# A stored message whose handler ends the process

It was a known gap. A handler that calls `System.exit`, or crashes in native code, was said to stop each node that runs it.

**Cause.** Nothing has committed when the process ends, so the next leader runs the same message.

**Fix.** After `System.exit` the node stops in its shutdown hook, and the watchdog already quarantined the object if its time-out came before an
election. It now does so at its first look. A process that ends at once is still open. We considered a mapped file that names the running owner. One
death proves nothing, since a node can be killed inside any handler, so it would take two deaths of each replica to reach a verdict, and two of three
nodes would still be down together. Committing an intent before each turn would end that, at a commit for every message.

**Cost.** None.

**Test.** `PoisonTest.aHandlerThatCallsExitIsQuarantinedBeforeItsNodeStops`. `OutOfMemoryTest.storedWorkThatEndsItsProcessStopsOnlyOneNode` is
expected to fail.
