# Mistakes that stopped a node

## The problem

Whatever escapes a loop halts its node. If a stored message caused it, the next leader meets the same message, so one
mistake stops the whole cluster until new code is deployed. The simulation had found none of these: its application throws
and hangs, but its values are small and well formed, and its shards are seldom idle. They came from reading the core for what
happens to an application's values outside `UserCode`, and for what a row's weight leaves out.

| Mistake | What happened | Now |
| --- | --- | --- |
| A value that Jackson writes but can't read: a map's key of 60 KB or with half a surrogate pair, a number of 1,200 digits | As state, the object failed for good. As the input of a saga that a handler starts, it stopped the leader. | The turn fails. |
| A cron expression of any length | It was not in its row's weight, so a batch of firings could pass a log entry's size. | 256 characters. |
| An operator retries 18 failing schedules of 1 MB | One batch rewrote them all, and no replica could apply it. | It retries what fits. |
| Names in three-byte characters | A turn's effects were counted in characters. | They are counted in bytes. |
| An exception whose `getMessage` throws, or a `RetryLater` with no delay | The node halted. | An ordinary failure. |
| A handler that the watchdog has abandoned goes on reading | A read builds indexes, so two threads changed one shard. | Its reads throw. |
| A continuation of `attempt.http` never returns | It ran in the socket's callback, unseen by the watchdog, and held its loop for good. | It runs in a turn. |
| 96 clients wait for running sagas on an idle shard | They used up the batch's quota and changed nothing, so no new batch came, and starts got 429. | A spent quota forces a commit. |
| 100 clients wait for a saga whose result has 900 KB | Each got its own copy, all in one commit. | They share one, and a commit answers 16 MiB of them. |
| 1,500 requests, each with a new field name of 49 KB | Jackson's table of names kept them: 165 MB, and 12 ms a request. | Names have 1,024 bytes. |

`MistakesTest` and `SkaldTest` have a test for each.

## Choices

**Reading back.** Lifting Jackson's limits would have mended three cases, but not a map whose keys are records, or a field
whose type is an interface. Reading every value back mends all, at a parse for each write. So only the types that could fail
are read back: a record of numbers, strings, times and lists is not. The cost for the others was not measured.

**Abandoned threads.** Leaving the watchdog's sight for each read would have hidden a handler that loops on reads. A lock
around each read costs little while nobody contends, and the new thread takes it once, to wait for a read under way.

**A repeated signal.** It used to get 409 if it had made its saga undo. But a gateway repeats a signal whose answer is lost, so
one attempt could undo a saga and be told 409, against promise 7. A saga now keeps each signal's fingerprint until it expires.

## Poison messages

A stored message is met by every leader in turn. With a 2 s time-out and an election after 0.8 s, a hang took a thread on all three
replicas before any could save the quarantine. With `-XX:+ExitOnOutOfMemoryError`, one `new long[1 << 30]` ended the processes one by
one, and `PoisonTest`'s cluster never answered again. The verdict has to be committed *before* anyone else takes over.

| Option | Verdict |
| --- | --- |
| Tell the peers after the time-out | By then the second replica has hung. |
| Warn the peers early, and let the next leader quarantine | The stuck loop owns the sockets. And the effective limit is the election's anyway, with an election on top. |
| Note the running object in a mapped file, and read it at the next start | It covers any crash, but all three nodes are dead before one restarts, and a `kill -9` would accuse the innocent. |
| A time-out below the election's | Chosen: 500 ms. The leader keeps its term, and so do the loop's other shards. |

Only the last was built. A tighter limit risks false verdicts, so three things soften it. A wait inside RocksDB is charged as processor
time. A period in which classes load counts a quarter. And a turn that returns by itself within the old 2 s is retried without an
operator, once.

**Memory.** An `OutOfMemoryError` in a handler now quarantines its object, and anywhere else halts the node, as the flag did. A
handler that fills the heap bit by bit may make another thread fail first, so the watchdog abandons a turn that has allocated a
quarter of the heap, which leaves time to commit. MicroRaft catches every
`Throwable`, and would carry on with its state half changed. We first watched a soft reference, which the JVM must clear before it
throws. But an ordinary full collection clears it too, when a young one has just left no room: a node of 768 MiB halted at that check, in
a scenario whose full collections freed half of the heap or more. `Tasks` now calls each task's body past that catch, so the failure itself arrives.

**Stopping the thread.** We believed that abandoning the thread left one node at risk, at most. The test of that had no other load,
so no other thread needed memory. With load, and a heap of 256 MiB, the node could halt before the quarantine had committed, and the next
leader then met the same message.

| A handler that fills the heap, six runs each | Abandoned only | Stopped too |
| --- | --- | --- |
| At full speed | Two runs lost a node, and in a third the shard stopped answering | No node lost |
| At up to 500 MB/s | One run lost a node | No node lost |

Java can no longer stop a thread, but the JVM's tool interface can.

| Option | Verdict |
| --- | --- |
| Hold the loops still until the culprit meets the full heap | Every other thread would have to stop allocating too, and the node would be as good as down meanwhile. |
| Put a check in every loop of the application's bytecode | It needs an agent at launch, and misses loops inside libraries. |
| JVMTI's `StopThread`, called through JNA | Chosen. The JDK's own foreign calls can't pass a thread, and are a preview in 21. |

It throws an `OutOfMemoryError`, which that thread could have met at any allocation anyway. For the same reason a thread that only
spins is left alone: an error there could break a lock or a class that the program shares, where none was coming.

The first version loaded JNA when it was needed, looked every 50 ms and logged before it acted. At full speed it lost the race in five runs of five.
JNA now loads at start-up, memory is looked at every 10 ms, and the error comes before the log. It has been run on JDK 25 only. The race can still be lost:
in one check from outside, one fill in eight halted a node of 1 GiB, on a machine with cores to spare. In [the next](final-check.md), none of eight did.

Then `PoisonTest`, with its heap of 256 MiB, found its shard without a leader for a minute, probably because two nodes had lost the race in turn. Repeated side by side, a node halted in 5 runs of 66
with a look every 10 ms, and in none of 49 with one every 2 ms. Small heaps are now looked at that often.

**Can it be made certain?** Either the culprit must be stopped without a race, or the next leader must learn its name from a node that dies without a word.
These options were only reasoned about, and none was built.

| Option | Verdict |
| --- | --- |
| Name the culprit to the peers while halting | That needs the loops, TLS and the heap, which are what has failed. |
| After a failover, commit each stored message's name before running it | The second node still runs it, so it costs two nodes, and a commit for each message. |
| Keep ballast behind a soft reference | It lengthens the race by some milliseconds. |
| JVMTI's allocation samples, which run on the allocating thread, and could hold it | The only one with no race. But every loop would call through native code into Java from its allocations, at an unknown cost. The thread would be held at any allocation, even with the shard's lock, and the error would have to be thrown through that callback. |

So two nodes can still halt in turn, if each loses the race.

**What the real processes showed.** A handler that was always slow ran seven times where we expected two. A retry ran the code in
the retry's own batch, the hang dropped that batch with its answer, and the gateway sent the retry again. An operator's retry of a
spinning handler would have cost as many cores. The code now waits until the retry has committed.

## Wrong guesses

Durations can't overflow: the API caps them at 100 years. Half a surrogate pair in a value, as opposed to a name, survives
being stored. None of 576 odd cron expressions that was accepted threw at any of its next eleven occurrences.

## Still open

- Memory that the application keeps across turns, or takes on an action's own thread, is charged to nobody.
- A handler that calls `System.exit`, or crashes native code, stops each node that runs it.
