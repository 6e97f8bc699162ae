# Sagas that wait for people, and messages that are refused

## Waits

3-D Secure did not fit a plan: its wait is conditional, its webhook can be lost, and the customer needs a URL that only a step's result has.

| choice | other options |
| --- | --- |
| A plan names what it publishes. | Showing every result needs no API, but hands charge ids and client secrets to whoever can read a status. |
| Published results are computed at each read. | Storing them would add a field to the row that every checkout writes. |
| A waiting start is answered when the saga begins to wait for a signal, if its plan publishes. | Polling adds its interval to every challenge. Doing it for all sagas would change what `Prefer: wait` means for existing ones. |
| A skipped wait takes its time-out back off the deadline. | Otherwise a sale with no challenge could hold its seats for the 15 minutes of one. |
| A signal after its time-out gets 409. | A 200 would tell the provider that it counted, when the saga has gone on as if it had not come. |
| Events and commands are final steps, through `FinalWork`. | A `Step` with a default undo that throws compiles in any position, and fails only when a saga is undone. |

## Refused messages

An event that its receiver refused was only journaled, and a `turn.start` on a used id left nothing. The sender had already debited.

| option | verdict |
| --- | --- |
| Retry, as for an exception | One closed account would block all later events from that sender for good. |
| Bounce it to the sender | Needs a handler that existing programs don't have, so the default would still be silence. |
| Keep it and list it | Chosen. |

A start whose input equals the first one's is listed too. Messages arrive once, so it is not a retry: the handler ran twice, and may have debited twice.
A program that relied on that being silent now fills the list, and must pass a callback.

The message has its own row, so that listing a thousand entries never reads a thousand megabytes. A deploy retries other stalled work by itself, but never
these, since an operator may already have repaid the money by hand.
