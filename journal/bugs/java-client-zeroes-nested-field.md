# The Java client took a hidden number for an omitted zero

**Found by** an independent tester. A debt of 500 was read as 0, in a `NON_DEFAULT` record whose holder's `@JsonIgnoreProperties` hid it.

**Cause.** The check of absent fields is in the record's instantiator, which does not know its holder. It also passed over any field that `@JsonUnwrapped` had given a prefix.

**Fix.** `HeldRecordReader` tells it which names the holder hides, and a renamed field is found by its position.

**Not changed.** A hidden reference is still null. The answer lacks its value, so the only other choice is [to throw](client-reads-hidden-number-as-zero.md), and no state with a hidden password could then be read.

**Cost.** Two writes of an attribute for each record that data binding reads. It was not measured.

**Test.** `WholeValuesTest.whatItsHolderHidesIsNotTakenForOmitted`.
