# Hosts that had lost the routers were answered through them

**Found by** an independent tester, who cut one trio of six hosts off from both routers.

**How it showed.** Half of the reads failed through either trio, though every host could reach every other, and all passed `/health`.

**Cause.** The cut hosts wrote directly, but the others still had routers, and sent every answer and probe that way.

**Fix.** A host that has given its routers up tells the other hosts so, five times a second, and they write to it directly for as long as it does. It uses the beacon that otherwise asks a router how it stands, which an older release ignores. Routers reach it through any of those hosts, as relays.

**Cost.** At most 315 small frames a second from a host, and only while it has no router.

**Test.** `RouterTierTest.aTrioThatLosesTheRoutersIsAnsweredDirectly`.

**Considered.** Having the failure detector try direct links when a peer is silent. Then one paused host would make every node open links, which routers exist to prevent, and which a test forbids. Only the cut host knows that it is cut.

**Still open.** A cluster of over 64 nodes never goes direct. Nor do hosts that each still reach a router, when those routers have lost each other and have no third between them.
