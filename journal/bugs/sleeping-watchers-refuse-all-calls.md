# Unread events took the room of all requests

**Found** by an independent tester. 500 browsers stopped reading streams of 100 KB states, and the node gave 429 to every unrelated call for 29 s, while `/health` passed.

**Cause.** Answers could take twice the memory for requests, and requests were refused once it was full. The bound for each client goes by connection, so many small ones passed it. Plain answers that nobody read did the same.

**Fix.** Long answers and events have an account of their own, as large as that for requests, so the sum is as it was and neither takes the other's room. While it is full, a client has 5 s to read an answer, not 30, unless that answer is all that the account holds.

**Cost.** Long answers get 503 at half of the memory at which they did, when there are no requests beside them. A slow reader can be cut off sooner while the account is full.

**Test.** `PassiveClientsTest.unreadStatesLeaveRoomForRequestsAndSoonForOtherAnswers`, for streams and plain reads.

Answers on the clients' WebSocket still count as requests do. Each such connection is held to half of the memory, and needs a client's token.
