# A batch ran though its answer was bound to be dropped

**Found** by reading, while [held answers](held-answer-reorders-batch.md) were mended. It is mended in part.

**Cause.** A client that leaves many answers unread on one HTTP/2 connection gets 503 in place of long ones. That was decided only after the batch had run, so a query without a key, when repeated, saw the batch's later writes.

**Fix.** Such a client's new batches get 429 before they run.

**Cost.** That includes batches whose answers would have been short.

**What remains.** A batch that is already running when its client falls behind still gets 503. That says truly that the outcome is unknown, and is what a broken connection does too. Keeping those answers would let one
connection with hundreds of streams fill the heap, since an answer's size is not known until it has been made.

**Test.** `Http2Test.aBatchWhoseAnswerWouldBeDroppedIsRefusedBeforeItRuns`.
