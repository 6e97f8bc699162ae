# Threading

## The problem

Waking a thread costs 40 to 80 µs on the test machines, and a checkout has a budget of 240 µs for about ten commits, an HTTP
request and a provider call. Separate pools for sockets and shards would spend it all on hand-offs. Also, the application's
code runs on these threads, and Java can't stop a handler that never returns.

## One thread for sockets and shards

Each loop is one thread that polls its sockets, runs timers and tasks, calls `Worker.work()`, and only then writes: once to
each peer, one wake-up for each other loop, then the HTTP requests and answers. Tasks that `work()` leaves behind run before
the writes, so that they need no round and no write of their own.

| option | verdict |
| --- | --- |
| Netty's standard loop, with `work()` as a task | An abandoned thread would take the loop, and every socket on it, along. |
| `ManualIoEventLoop` | It looked made for this, but its source shows that the owner can be set only once, and `inEventLoop` is final. |
| Handlers on a second thread | Two wake-ups for each round. Not built. |
| `Reactor`, our own `IoEventLoop` around Netty's `IoHandler` | Chosen. The owner is a field, and no Netty frame lies under `work()`. It uses one internal class, `ThreadExecutorMap`. |

## The watchdog

Entering the application's code is a release store to a counter, and leaving is a compare-and-set. The watchdog abandons a
thread with a compare-and-set on the same counter, so exactly one of them wins. The loser parks for ever: an exception would run
the core's `catch` and `finally` blocks beside the successor. `Loop.http` and `Loop.blocking` are called inside that window, so
they touch only the thread-safe task queue, and do nothing for an abandoned caller.

A wall-clock deadline would quarantine a healthy object after every SIGSTOP or long collection. Instead each look charges the
turn one period at most, which covers pauses. That does not cover starvation, because the scheduler favours a sleepy watchdog
over a busy loop. So a thread that is runnable in Java code is charged its processor time. A thread in a blocking socket read
also reports RUNNABLE, and is told apart by being in native code. `ProcessTest` checks the SIGSTOP case; starvation has no test.

A wait for the store was at first known by RocksDB's frame at the top of the stack. That missed the store's lock, held while it is
opened again, and its pause when the process is out of file descriptors: either quarantined whichever object was reading a
collection. Any wait beneath `CommittedState` is now free, and a wait for a class loader costs a twentieth.

A spinning thread keeps its core until the process restarts. [Poison messages](application-mistakes.md#poison-messages) says how
that is kept to one thread.

## Where the time goes

`checkout.json` at 15,000 a second on three nodes of 4 cores, before any tuning of the core, by async-profiler:

| µs a checkout | |
| --- | --- |
| 383 | The core |
| 57 + 15 | Writing to peers, and decrypting |
| 37, 28 | Writing answers, and provider requests. Nearly half of an answer's cost is the kernel waking its receiver. |
| 29, 21, 5 | `epoll_wait`, reading sockets, waking other loops |
| 20, 10, 10 | The HTTP client with its callbacks, routes, and Netty's request decoder |
| 15 | The loop and Netty's pipeline |
| 94 | Log, store, collector and compiler threads |

Parsing is about 3% of the whole, so Netty's codecs stay, and HTTP/1.1 and HTTP/2 share one handler. The cost is in the number of
system calls and wake-ups.

## Two ways to batch more, neither kept

Settings were switched every 2.6 s inside one run. Latency is the mean for a saga's start, provider included.

| at 15,000 a second | CPU µs | latency ms | rounds a checkout | peer writes a checkout |
| --- | --- | --- | --- | --- |
| As built | 626 | 98–100 | 2.8 | 1.8 |
| At most one round in 0.5 ms | 569–588 | 104–120 | 1.3 | 1.3 |
| At most one round in 1 ms | 504–546 | 112–117 | 0.9 | 1.0 |
| HTTP writes in bursts 2 ms apart | 608–633 | 90–96 | 3.1 | 2.0 |
| The same, 5 ms apart | 618–638 | 95–103 | 2.9 | 1.9 |

Pacing rounds saves a sixth of the processor, but a checkout crosses dozens of rounds, so 1 ms becomes 15. The benchmark ends at
a latency limit, and there the loops batch by themselves: at 20,000 a second CPU fell to 500 µs with no pacing, and pacing at
0.3 ms saved nothing. It would suit someone who pays for cores and not for milliseconds.

Bursts looked free, since only two HTTP writes lie on a checkout's path, and they seemed to win 5 ms. At 20,000 a second the
gain was gone (104–121 ms without, 110–129 with), so it was probably noise.

The wrong guess was that CPU a checkout measures efficiency. Below saturation a loop spends whatever is saved on more and smaller
rounds, so only latency at a fixed rate, or the highest rate, shows a gain.

Under overload a refusal is not cheap either. At 25,000 a second, with about 1.5 refusals for each checkout, writing answers
rose from 37 to 72 µs a checkout, while peer writes fell to 0.17.

## Pipelining

Pipelined HTTP/1.1 requests run one after another. Running them together would let a read overtake the write before it, and
would let a client that never reads pile up answers. Batches and HTTP/2 give concurrency instead.
