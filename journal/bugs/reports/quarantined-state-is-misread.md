**Harm** Wrong answer. A balance of 19.99 is given as 1999, with 200 and no error, by a read, the Java client, a scan and the feed. A follower of the feed, such as the Kafka source, keeps the wrong value for good.

**Promise** P2, P12, J6 and X9. client.md: "The client returns a state or a result only if it is sure of its meaning". values.md: with `storeAs`, clients "still get the class as Jackson writes it".

**Trigger** An ordinary fault. The object is quarantined, and its state's stored form differs from its JSON for clients. Here money is stored in cents and shown in euros.

**Seen** By an independent tester, in 3 runs of 3. The control passes.

**Cause** `ObjectReader.show` (`ObjectReader.java:65`) returns the stored bytes when the application's code can't run. Its callers add the type hash of the clients' form, so no client can tell.

**Siblings** Read, not run. The same fallback is taken if a serializer throws, or the node is short of memory. It serves look-ups and `skald export` too. Every annotation that storage ignores is lost, so a field that a serializer masks, or `WRITE_ONLY` hides, is shown. An added field is missing, where it should have its initial value. `Planner.encodeResult` also shows the stored form, under the other's hash, if a saga has a callback and its result's two forms pass 1 MiB together.
