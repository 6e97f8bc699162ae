# A forged answer settled a worker's step

**Found by** an independent tester, and long kept as a caveat in the manual.

**How it showed.** Any server between a node and a plain `http://` endpoint could answer `applied` or `refused`, and the saga went on with that. Only requests were signed.

**Fix.** Both libraries sign each 200 and 422 with the secret that signed the request. The signature covers the status, the body and the request's own signature, and so its key, time and body.
An answer to another call, or an `applied` from before an undo and a restore, can't be played back. A wrong signature settles nothing anywhere. A missing one settles nothing unless the endpoint is HTTPS or loopback.
An `HttpAction` had no way to see its request beside its answer, so it gained an overload of `read`.

| design | verdict |
| --- | --- |
| Verify a signature if there is one | The forger leaves it out. |
| Require one once a service has sent one | The forger strips it from the start. |
| Require one everywhere | It stalls every worker in another language that took the manual's advice and used HTTPS, which already proves who answered. |
| **Require one wherever the answer crosses a network in the clear** | Chosen. |

**Upgrade.** Workers first: 0.6.0 passes over the new header. In the other order a step is listed with the mend, and is repeated under its key once its worker signs. Nothing stored has changed.

**What it does not cover.** A process on the node's own host that takes a stopped worker's loopback port, or a proxy there that forwards in the clear, can still leave the signature out. Give the node the far address, or HTTPS.

**Cost.** One HMAC on each side of each answer. It was not timed. `FakeWorker` has no secret, so the `Sim` signs for it.

**Tests.** `RemoteStepsTest.aForgedAnswerSettlesNoRunAndNoUndo` and the test before it. In `clients/tests`, every answer of every server is checked, and real nodes verify both libraries' signatures.
