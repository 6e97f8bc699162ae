# An action handed over past blocking work that was in doubt

**Found by** an independent tester.

One attempt charged through a provider's blocking library, and lost the answer. The next saw that the gateway was down, skipped that work, and handed over to a fallback, which charged again under its own key.
The rule for hand-overs knew every saved request, but only the present attempt's blocking work.

The call's row now says that its action has begun blocking work, and no attempt may hand over without such work of its own. That is saved before the work begins, which costs one commit for each action that blocks.
Noting it at the attempt's end would cost nothing, but a new leader would then have to suspect every attempt that it did not see end, and would stall sound hand-overs.
