# Services' answers halted a node

It was a known gap that connections to services did not count against `memory`. We tried it on three real nodes of 1 GiB: 600 calls, each answered
with 3.9 MB whose last bytes came 4 s late. The leader reached 984 MiB, ran out of direct memory and halted, with 471 answers under way.

**Cause.** Each answer was limited to 4 MiB, but nothing limited their sum.

**Fix.** `AnswerBudget` counts what a loop holds of unfinished answers, against the sixteenth of memory that is meant for connections. From half of that, large HTTP/1.1
answers stay in their sockets. Those of up to 16 KiB always get through, and so does each service's oldest. The same run then peaked at 635 MiB, 78 above
an idle node, and made all 600 calls in 14 s with no repeat.

**Cost.** Waiting counts against a call's time-out. An HTTP/2 answer can't wait, since an unread stream uses up its connection's window, so it is dropped when
the budget is full, and its attempt fails in doubt.

**Test.** `AnswerBudgetTest`, and `SecureCallsTest.anHttp2AnswerBeyondTheBudgetFailsAlone`.

**On the way.** We thought of reserving each answer's whole length first. One that gives no length would have to reserve 4 MiB, so a few slow streams would hold up
the rest. Connections' own buffers, and what a peer has partly sent, are still not counted.
