# A shard stayed down after `assume-lost` had lost its split

**Found by** an independent tester, on four real nodes: 7 of 40 wallets were never served again.

**Cause.** A fourth node remembered the split, and maps never go back. The survivors started the upper half empty, while its rows lay in the lower half's store.

**Fix.** A leader that may have lost commits, and whose map is ahead of its log, makes the lost changes again (`LostChanges`). Ranges are always halved, so the same
split gives the same boundary. It waits for no third replica. A lost move is just recorded: the shard had served, but declined every later order, which names the map's epoch.

A shard that had never changed took its range from the map, and so could not see that it held more. Its range is now worked out from the founding shards, or from its parent's row.

**Not covered.** The upper half's rows must still be in a lower half from before the split, or on a replica of its own. If one half has since moved, and all of the other's
copies are gone too, that one stays down. The rule is not in the Spin model, which has no `assume-lost`.

**Cost.** None until a node is given up, and then two look-ups a tick.

**Test.** `LostPlacementTest`.
