# Requests that never reached the application

## The problem

Any request that had been written was in doubt, and a call in doubt does not believe a plain `Refusal`. nginx ends an HTTP/2 connection after 1,000 requests. Behind it, 15 ms away and with one order in five
refused, an independent tester found 7 of 6,001 sagas waiting for an operator, with nothing at fault.

## GOAWAY and REFUSED_STREAM

RFC 9113, section 8.7, promises that a stream beyond a GOAWAY's last id, or one that is refused, was not processed.

- **Only reporting it as unsent** ends the doubt, but it is still a failed attempt. It uses up one of `maxAttempts`, waits out a back-off, and counts as overload. This was reasoned, not built.
- **Until 0.6.0: write it once more, and then report it as unsent.** The same run then left 0 of 6,001 sagas waiting. But [HAProxy refuses streams that it has forwarded](bugs/haproxy-refusal-hides-charge.md), so this hid charges.
- **Believing only GOAWAY.** No server is known to lie in one. But the last promise was broken by a popular proxy, on purpose, and nothing would show it if this one were.
- **Chosen: believe neither, and keep clear of the GOAWAY.** A first connection takes 1,000 requests, which is nginx's limit. If it gets no GOAWAY, later ones take ten times as many. If a GOAWAY cuts requests off, later ones stop where it came.

With a real nginx 15 ms away (`checks/finds/nginx-ends-connections`), 0 of 7,502 sagas waited at its default limit. With a limit of 700, one did. Each is one run.
So a limit that is a power of ten from 1,000 costs no doubt, and another costs it once for each loop. A reload of the server still leaves the requests that cross it in doubt, as on HTTP/1.1.

## Keep-alive hints

HTTP/1.1 has no such promise, so a request that crosses the server's close stays in doubt. The only cure is not to send it. A connection is used until a second before its `Keep-Alive: timeout`, or half of it if that is longer.
The check is made as the request leaves, since a timer would fire late after a pause. A server that closes early and gives no hint can still cause doubt.

## Connections that die silently

When a firewall forgets its connections, each retry took the next dead one from the pool, at a time-out each.

| rule at a time-out | why not |
| --- | --- |
| Close every idle connection. | A service that hangs on 1% of its requests would cause a steady stream of handshakes. |
| Close those that have been silent since the request was written. | One that answered just after that, and then died, costs a second time-out. |
| Close every connection that has been silent for 2 s. | It includes the busy ones of a service that is merely slow. |

None of these was measured. The rule that was built closes nothing at the time-out. It only says that a connection must have been heard from in the last 2 s before it, or since, to take another request.
That is one comparison, in the same place as the keep-alive check, and a slow connection that answers is trusted again.
