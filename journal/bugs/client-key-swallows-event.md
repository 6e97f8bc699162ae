# A client's key hid a signed event

**Found by** an independent tester, in an unreleased fix. 0.4.0 passes.

**How it showed.** Just after the upgrade from 0.4.0, a client made a call under the key `webhook:stripe:quote:evt_top-up`. The signed event of that id then got 200, and paid nothing.

**Cause.** Format 4 kept a webhook's events among clients' keys. To recognise their repeats, an upgraded cluster took every key of that shape for an event's.

**Fix.** From format 5 no webhook stores such a key, so one that is stored then is marked as a client's, and the search passes it over.

**Rejected.** Refusing such keys, since a program that relays webhooks itself may well use them.

**What failed.** The tester then showed it with a key from before format 5, whose row does not say who chose it. We read that from the object's journal, and another tester broke it within minutes.
0.4.0's manual gives the key's shape, so a client may have delivered the event itself under that key, and the provider's repeat then paid twice. The search also read whole journals. We took it back.

**Not covered.** A client's key of that shape from before format 5: `earlier-client-key-swallows-event`.

**Test.** `WebhookRepeatsTest.aClientsKeyThatLooksLikeOneOfFormat4HidesNoEvent`, and the check of this name.
