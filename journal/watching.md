# Watching one object or saga

## The problem

In a trial of a ticketing service, a browser could follow its order only through a relay that read every order's changes from the feed, 97 times a second while idle. A token could not be limited to one key, and a CORS preflight got 401.

## The design

A watch is a read that the leader holds. It goes through the gateway like any other request, so a failover, a split, a move and a router need no code: the gateway asks the next leader, and the version in the request says what the client has seen. The answer is made by the read's own code, and leaves with the commit.

`Rows` tells the watchers of each changed key, and a resident saga says so itself, since it has no row. A shard with no watcher has no listener. A change only marks the key. It is read between turns, once for all its watchers.

Server-sent events are one long poll after another, so the core knows nothing of them. The next poll begins when the last event has been written, which is all the back-pressure that they need.

## What a version is

These options were weighed on paper, and only the last was built.

| option | why not |
| --- | --- |
| Replay each state from the journal | States are kept only for types in the feed, and journals need a scope of their own. |
| The journal's number | It shows how many turns an object has had, which a read does not. It recurs after a deletion or a restore, and stands still when a deploy changes what a state looks like. |
| A digest of the answer | A balance that went from 5 to 9 and back during a failover would be missed in silence. |
| That digest, and another of it with the history, the journal's start and its number | Chosen. The leader computes what the client's version would be one turn ago. If that does not match, it says `skipped`. |

The price is that a watcher can tell that there was a turn whose effect it can't see. The digest has no secret in it, so a watcher who guesses both the journal's start and its number can confirm the guess. A single unseen turn wakes nobody: it shows only in the version at the end of the wait.

## Tokens

A token for one key is an HMAC of the key and an expiry, under its issuer's own token. A key of the cluster's would have needed storing, rotating and restoring, and would have outlived a revoked issuer. A node finds the issuer by trying each token that it knows. It checks again before every answer, so an open stream shows nothing after a revocation.

## Figures

Three nodes and a router with one loop each shared four cores with their clients, on a machine that was busy with other work. The router held 10,000 streams on as many keys.

| what | result |
| --- | --- |
| From sending a deposit to its event, with no other load | median 5.2 ms, p99 13 ms (100 changes) |
| The same beside 500 checkouts a second | median 9.2 and 7.2 ms, p99 22 and 14 ms (500 changes each) |
| CPU of an idle host, without and with the watchers | 59 and 72 ms a second |
| CPU of the idle router | 44 and 84 ms a second |
| CPU of a host at 500 checkouts a second, alternately without and with | 592, 519, 449 and 583 ms a second |

At the median, an event came just before the deposit's own answer. The last row's noise is larger than any cost, so it shows neither that checkouts pay nothing nor that they pay something.

The idle cost is probably the 500 polls a second that end and begin again, and the gateway's inquiries. It was not profiled. One cost is still unmeasured: the gateway's sweep walks every id since its oldest open request, which a watch makes up to a minute old.

## A wrong guess

The first run held only 5,000 watchers, and refused the rest at once. Its open-file limit was 20,000, clients get half of that, and watchers half again. The limit stayed, since watchers must not take the connections that checkouts need, and the manual says what 10,000 take.

## An independent test

An independent tester watched counters from all three clients and Chromium, and 5,000 sagas from TypeScript, through two kills, a pause, a split and a deploy. No value was passed over without `skipped`, and a version from before a restore got it too.
A token failed for another key, type or route, once it had expired, and once its issuer was revoked.

**A restore shut every browser out.** The origins were a list under `[http]`, which a backup does not keep and `--set` can't give. They are now the top-level text `watchOrigins`. Plain `origins` would have barred that name from applications' own settings.

Three nodes shared four cores with their clients, at 300 checkouts a second. The first took them all, and held 10,000 streams in every second phase. The JVMs were still warming, so compare that node with the others.

| three rounds | without the watchers | with them |
| --- | --- | --- |
| Its CPU above the others' mean, ms a second | 16; 34; 35 | 52; 68; 59 |
| A checkout's p50, ms | 36; 36; 21 | 24; 33; 20 |
| From sending a deposit at another node to its event, p50, ms | 9.2; 9.6; 6.5 | 6.8; 8.8; 5.9 |

So 10,000 idle watchers take about 3% of a core, and no delay to checkouts showed through the noise.
