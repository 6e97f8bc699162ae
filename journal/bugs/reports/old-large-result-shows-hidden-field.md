**Harm** A leak. Clients are shown a field that annotations hide.

**Promise** values.md: Jackson's annotations shape what clients see.

**Trigger** A saga with a callback ended on 0.4.0, with a result of over half a MiB.

**Seen** By us, on a real node. The control passes.

**Cause** 0.4.0 dropped the clients' form of such a result, and the stored one was shown in its place.
