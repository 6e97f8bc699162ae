# A proxy that dropped the stream's handshake stopped all sagas

## How it showed

An independent tester suspected it from reading. Behind a proxy that closes the connection on a WebSocket's handshake, every start failed
with 503 after the time-out.

## Cause

The client fell back to plain requests only if the handshake was answered.

## Fix

It falls back after any failure of the handshake but a refused connection, and tries the stream again after 10 s.

## Cost

After a node's stumble, its sagas use plain requests for 10 s.

## Test

`SagasTest.aProxyThatDropsTheStreamsHandshakeGetsPlainRequests`.
