# Many slowly streamed answers made a service's quick answers time out

**Found** by an independent tester. Beside 80 exports at 40 KB/s, none of 20 answers of 200 KB arrived in 29 s. 0.2.0 took under a second.

**Cause.** A new answer joined the back of its service's line, and each slow one ahead of it kept the turn for 200 to 400 ms. A round took longer than the time-out.

**Fix.** There is [no line](slow-answers-pass-budget.md). An answer that has been read for a second is slow, and slow ones have room in only three quarters of the budget. Should the rest be gone too,
an answer that would take a quarter of the time of each holder of a pass gets a pass of its own. The 20 now take under a second.

By reading, the tester also saw that paused HTTP/1.1 answers could fill the budget and so fail another service's HTTP/2 answers. Streams now fail only if they themselves hold half a budget.

**What is left.** Some hundreds of slow answers fill the whole budget in their first second. An answer of over 16 KiB from the same service that gives no length, or a like one, then looks no
quicker than they do, and waits with them.

**Tests.** In `AnswerBudgetTest`: `quickAnswersPassManySlowOnes`, `shortAnswersAndOtherServicesPassWhenSlowOnesHoldEverything` and `http2AnswersDoNotFailForWhatOthersHold`.
