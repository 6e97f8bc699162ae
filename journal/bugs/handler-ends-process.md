# A stored message whose handler ends the process

It was a known gap. A handler that calls `System.exit`, or crashes in native code, was said to stop each node that runs it. On three real nodes
under a supervisor, a schedule that called `Runtime.halt` caused 30 deaths in 100 s, and almost no request was answered.

**Cause.** Nothing has committed when the process ends, so the next leader runs the same message, and so does the node when it is back.

**Fix.** After `System.exit` the node stops in its shutdown hook, and the watchdog quarantines the object at its first look.

For a process that ends at once, each run of the application's code is noted in a mapped file of 4 KiB, `running-work`, as a hash of its owner,
handler and message. The next process counts a death against whatever is still noted there, until a run of that work commits on that node. From the second death,
each leader on the node makes the work wait, for 30 s, 10 minutes and then an hour, and it is listed as stalled. `skald retry` ends the wait.

- It waits, and is never quarantined, because no count tells a crash from a run of kills. So a wrong guess only costs time.
- The message is in the hash, or the same handler's sound runs for a busy object would keep clearing the count.
- Each leader waits afresh, so after the first deaths the nodes no longer die together.
- The file holds only hashes, so there is nothing to erase. 0.2.0 ignores it, which is why it does not wait for format 3.

On real nodes, a schedule with a native crash caused five deaths in 18 s and one more a minute later, which no request noticed. One that filled the heap from a parallel stream
caused eleven in 55 s, and none in the next 35. Not all of those counted, perhaps because its own thread had already left the handler.

**What was left,** until nodes [shared their counts](../fatal-work-and-the-next-leader.md). Each node dies twice before it knows, so a cluster of three has about six deaths, and is down for some of that time. Stopping at one
would need a commit before every turn: the next leader must otherwise run the work, since it may be sound. After that, one node dies at each try until an operator acts. An action's
blocking code and continuations are not recognised. Hundreds of them are in flight at any kill, and a wait would use up their attempts.

**Cost.** Each run hashes its message, takes a slot with one compare-and-set, and writes twice to the page. That was not measured. The first write after the kernel has cleaned the
page can wait for the file system, and on one that has gone read-only it would halt the node. Copy-on-write file systems [get no page](running-work-on-copy-on-write.md).

**Test.** `PoisonTest.aHandlerThatCallsExitIsQuarantinedBeforeItsNodeStops` and `FatalWorkTest`, in which
`workThatEndsItsProcessStopsOnlyOneNode` is expected to fail.

**On the way.** The first version mixed the build's name into the hash, so that a deploy would end the wait. It passed in the simulation, and did nothing on real
nodes: an application with no services gets a random name at each start.
