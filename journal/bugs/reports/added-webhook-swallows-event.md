**Harm:** a regression. A payment is answered with 200 `delivered`, so its provider does not repeat it, and is not credited.

**Promise:** nothing acknowledged is lost. webhooks.md: "Each webhook has its own ids".

**Trigger:** a deploy adds a webhook, and two providers use the same id, as when they number their events or the id is made from an order. The earlier webhook's event comes to a node of the old build.

**Seen** by an independent tester. The control posts both events to the new node.

**Cause** (read): `EventLedger.open` takes any route that the asker's build lacks for an earlier name of the asker's. A route that has just been added looks the same.

**Siblings** (read): after a rollback, or once a provider is removed, its ids swallow the others' events for ever. The manual says that such ids count for all, but not that the answer is 200.
