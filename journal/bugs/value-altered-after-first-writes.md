# A record that alters itself was caught only in its first hundred writes

**Found** by us, and noted in [the page on JSON](../json.md) as the price of a cheap write.

**Cause.** A codec stopped reading back plain records after 100 writes. A constructor that adds a fee above some amount, or an accessor that masks long numbers, passed whenever the first such value came later. The read-back also
skipped the step that looks for a version tag, so it was not the read that would really happen.

**Fix.** Every write is read back, from the bytes that will be stored. The analysis of which types could skip it (`PlainTypes`) is deleted. What a migration returns is checked in the same way; it used to be written as for a
client, which also replaced half characters. Showing a state to a client no longer goes through the check.

**Cost.** Storing a state of two numbers takes 229 ns, from 57, and a cart of three lines 1,173 ns, from 575. That is the best of 12 rounds of 200,000 in a plain loop, on a busy machine.

**Test.** `StoredValuesTest.aRecordThatAltersItselfIsCaughtOnAnyWrite`, and `StoredValuesPropertyTest`, which nests shapes and annotations at random and writes each 120 times.
