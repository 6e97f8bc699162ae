# A removed node went on serving, and took revoked tokens

## How it showed

An independent tester removed a running node while a client used it, and then revoked a token. 75 s later, a write with that token through
the removed node took effect.

## Cause

Peers asked whether a node was removed only at the handshake, and a busy connection never ends. The node's own API did not ask at all, and
`skald token` no longer edits its files.

## Fix

`Inbound` drops a removed sender's frames, and closes its connection after 3 s. Heartbeats pass in that time, so that the directory's reply
tells the node of its removal. A node that knows answers 503 to every token, on open streams too. The peers' check does not depend on that.

## Cost

One look-up in the cluster's map for each frame.

## Test

`TransportTest.aConnectionThatWasOpenWhenItsNodeWasRemovedCarriesNothingMoreAndIsClosed` and `RoutesTest.aRemovedNodeTakesNoToken`.

## On the way

Closing at once is simpler, but the node would then never learn why it is alone. 401 would be the wrong status, since clients take it as
final and would not try another node.
