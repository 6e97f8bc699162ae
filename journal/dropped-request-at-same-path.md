# With a service that has one address, a dropped request is replayed as the charge

**Found** by an independent tester, on 4ec47153. **Still open, with no test and no attempt.** Every request goes to `POST /graphql`. One build registers under the call's key and then charges, and the next only charges.
If a 503 spans the deploy, the saved registration is sent in place of the charge, and the order completes unpaid.

**Cause.** `Requests.whyNotRepeat` replays any saved request with the same method and path, whichever build saved it. [The fix for other paths](dropped-request-replayed-as-charge.md) does not reach this.

**A lead.** Settle nothing if another build's request is left out unfinished while a saved body has replaced the one that was asked for.
