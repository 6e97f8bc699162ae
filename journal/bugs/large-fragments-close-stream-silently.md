# A fragmented message of over 64 KiB closed the stream with no code

**Found by** an independent tester, as a lead.

**Cause.** Netty's aggregator throws for such a message, and the stream closed at any exception.

**Fix.** It closes with 1009 and the reason. That has no cost.

**Test.** `SagaStreamTest.aMessageWhoseFragmentsAreTooLargeTogetherIsToldSo`.
