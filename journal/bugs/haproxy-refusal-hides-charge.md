# HAProxy refused a stream that it had forwarded

**Found by** an independent tester, with a real HAProxy whose server applied a request and closed without answering. A payout was made twice, and a compensated sale stayed charged.

**Cause.** The client believed `REFUSED_STREAM`, as RFC 9113 allows. It wrote the request again unseen, and reported a second refusal as not sent. HAProxy sends that code whenever a reused server connection closes before an answer.

**Fix.** A request that has been written is in doubt, whatever its peer says, and the client never writes one twice. That covers `GOAWAY` too. [Requests that never reached the application](../unprocessed-requests.md) has the options, and how connections now avoid nginx's limit.

**Cost.** A request that is refused or cut off costs its call an attempt, and a plain `Refusal` of its repeat waits for an operator. A busy origin has a few more handshakes: at the 1,000th request, the 10,000th, and so on.

**Tests.** `SecureCallsTest.aRequestThatHasLeftIsInDoubtWhateverItsPeerSaysAndIsNotWrittenAgain` and `noRequestCrossesAServersLimitOnAConnectionOnceThatIsKnown`.
