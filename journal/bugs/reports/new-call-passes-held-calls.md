**Harm** Calls to one object are applied out of order.

**Promise** client.md: if a call under your own key fails without effect, the calls "that you passed before its future failed get 429".

**Trigger** Write 1 gets a 500, so 2 to 5 are held back. The caller passes 6 after the future of 1 has failed, but before that of 5 has.

**Seen** By an independent tester, on a real node. The control passes.

**Cause** `Holdback.failed` ignores a call that it covers, so the hold ends with the first future. It lets a new call through as well as a repeat.
