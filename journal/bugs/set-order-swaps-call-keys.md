# After a restore, the items of a set swapped their keys

**Found by** an independent tester, by reading, and then shown in the test kit. A saga charged each item of a set. Its repeat after a restore came from another JVM, with the set in another order,
and each item went out under another's key. Had the old cluster charged only the first, that one would have been charged twice and the other never.

**Cause.** The nonce ignores the order of the body's arrays, but a step's calls were numbered in the order in which they were planned.

**Fix.** `CallPlaces` numbers them in the order of their bodies, if their step asked for no earlier result. Other steps keep the planned order, since a result may differ in a repeat.

**Rejected.** Putting the body itself into the key. A build that added a field to the action would then change every key, where it leaves the order as it was.

**Not changed.** The nonce still ignores the order of lists as well as sets. To tell them apart it would have to rest on the build's types, and a deploy could then change keys.
The price is that a lost id, used again with nothing but a list's order changed, counts as a repeat. The old cluster would have refused it with 409.

**What is left.** A step that uses an earlier result, and a handler, must make their calls of one action in a fixed order.

**Cost.** A step with several calls of one action parses and sorts their bodies.

**Test.** `RestoreTest.eachItemOfASet*`, which failed before.
