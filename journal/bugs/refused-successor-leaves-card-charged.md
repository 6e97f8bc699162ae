# A refused successor left its predecessor's charge standing

**Found by** an independent tester, on real nodes. An action charged a card and handed over to one that was refused. With `retryRefusals`, the saga ended `compensated` with three charges and no refund.

**Cause.** A refusal of the last request was taken for a refusal of the whole call. So was `Refusal.keyChecked`, though it speaks for one key and an action can have many.

**Fix.** A refusal settles a call only if nothing of it has been applied, and nothing else of it is in doubt. Otherwise the call is listed, and repeated slowly under the same keys. A successor
records whether its predecessors left anything. `resolve --not-applied` would have had the same result as the bug, so such a call needs `--undone` as well.

**Rejected.** Running the undo: it takes a result, and there is none. Ending the saga and listing the call: `compensated` would be false.

"Register the customer, then charge" makes just the same requests as "charge, then book", and a decline there is routine. Nothing can tell them apart, so the action
says which it is, with `attempt.harmless`. Blocking work counts as applied too, since a provider's own library is called that way.

**Cost.** An action that is refused after a request or blocking work stalls until it declares that harmless. `HandOverTest` and `GeneratedShop` now do. Format 4 has no room
for the record, so there the leader keeps it in memory, and a successor that is read back is taken to have left something.

**Test.** `CallOutcomesTest.aCallIsNotRefused*`, `aRefusalOfOneKey*` and `anOperatorMustSay*`, and `TrailFormatsTest`.
