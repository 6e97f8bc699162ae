**Harm:** wrong answers, and a hidden field shown to clients.

**Promise:** `finding.md`: an export's values "are migrated if the collection's `Keyed` is a constant in the state's class". `upgrades.md`: stored states take an added field from the initial state. `values.md`: Jackson's annotations shape what clients see.

**Trigger:** one of an object's handlers hangs, so that it is quarantined. It is then read or exported. An ordinary fault; the hidden field needs no upgrade.

**Seen** by an independent tester, in 2 runs of 2: a client's `GET` got 200 with a `WRITE_ONLY` PIN, and without an added field. `skald export` exited with 0, and gave a payment of 700 cents as 7, its amount from before a migration, with nothing to mark it. So did `GET .../collections`. Without the quarantine, all were right.

**Cause:** `UserCode.check` fails any code of a quarantined owner. `ObjectReader.show` and `CollectionReader.show` catch that, and return the stored bytes as if they were the client's form.

**Siblings,** by reading: scans, index look-ups with states and the feed share `ObjectReader.show`, so a follower keeps the wrong form. Any other failure there does the same, such as "this node is short of memory", or a migration of a collection's value that throws.
