# Keeping a client's send order while pipelining

An object must handle a client's calls in send order, although the client doesn't wait for answers, its batches travel on
several connections, and any attempt may be lost, repeated, or arrive long after it was given up.

| option | why not, or why |
| --- | --- |
| One batch in flight for each object | Simple and safe, but a call made just after a batch left waits for two commits. Kept for the cases below. |
| A sender id and a sequence number | The server must keep a counter for each client and object, and decide when to forget it. A call refused with 400 leaves a hole that the client must fill. |
| Name the predecessor's idempotency key | Chosen. The server already stores those keys, so order needs no new state and no new lifetime. A call that comes early gets 412 and has no effect. |

The options were compared by argument, not by measurement. After any failure, the object's line waits for all its answers
and starts again from its oldest call, which names nobody and so can't get 412. That guarantees progress.

## Traps

- **A caller's own key proves nothing.** If B repeats a key that was handled yesterday, C, which names B, passes at once,
  ahead of a delayed A. A query has no key at all. So a second batch leaves early only when the last call out, and the calls
  to go, have keys that the client has just made. Within one batch, the server's own rule keeps the order.
- **Leaving `after` out within a batch** looked free, given that rule. But if A's handler throws, B applies, and the answer is
  lost, then the repeat of A may succeed, after B. So every call names its predecessor. The price is that each handler that
  throws makes the calls behind it travel again.
- **A 500 doesn't always mean "no effect".** It does for that attempt, but an earlier one may still be in the network, and
  the handler may not throw next time. The client reports such a call as unknown, and fails those queued behind it rather than
  risk their order. The first fault test mixed lost answers with throwing handlers and expected every other call to succeed;
  it failed on all four seeds for this reason. The expectation was wrong, so the two faults now run in separate cases, and a
  third pins down what happens when they meet.
- **Not every 429 means overload.** When a handler throws, the server turns away the batch's later calls to that object with
  429 and `Retry-After`. The client obeyed, and a test with 20 throwing handlers took 9 s on a real node; the mock had
  answered 412. A 429 behind a failure now causes no rest. If the node really is busy, it says so again to the oldest call.
- **`HttpRequest.timeout` stops at the response's headers.** A node that pauses in mid-answer would hold a line for ever, so
  the client times the whole exchange itself.

## Evidence

`CallsTest` sends 2,000 calls a case through a mock that loses answers, replays old batches late and refuses single entries,
and checks each call's position. Splitting the faults had left their mixture with one fixed case, and a handler that always
threw: a client that ran the calls behind one in doubt passed all eight random cases. So four more mix lost and late attempts
with handlers that sometimes throw, and demand only that order holds and each answer is true. They catch that bug on every seed.
`ClientTest` pipelines 20,000 order-sensitive events to 40 objects on a real cluster, kills a
node half-way, and checks every digest.
