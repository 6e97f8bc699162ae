# A repeat for a newer plan got 410

**Found** by an independent review of the tests that 0.4.0 had changed. A newer plan's input only added a field, and the first body was gone. Release 0.3.0 gave a true repeat 200 and a conflict 409. Both now got 410.

**Cause.** [A value's hash](../request-digest.md) is compared only within one shape of type.

**Fix.** While the build has the saga's own plan, the repeat is read as that plan's input, without its added fields, and that is hashed. The added fields must be as the first body would have given them. No hash changes, and it costs other requests nothing.

**Left open.** With the first body gone, a repeat in a migrated form still gets 410, since no migration runs backwards. So does a respelt one after a field was added to the same class, whose old shape no build has.

**Test.** `LateRepeatsTest.thoughItIsWrittenForANewerPlanThatHasAddedAField`, as 0.3.0 had it.
