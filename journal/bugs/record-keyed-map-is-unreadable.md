# A map keyed by records could be stored but not read

**Found by** an independent tester. HTTP showed a key as `Seat[row=1, number=1]`, and the Java client threw.

**Cause.** Jackson writes a key with `toString()`. For a record of one string it then passes that whole text to the constructor, which is a wrong answer and no error.

**Fix.** `CompositeKeys` spells a record or a container as the text of its JSON, and a record of one string as that string. A type that gives Jackson its own form of key keeps it. Bodies for services are left alone, since a stored call's repeat must not change.

**Cost.** Such keys look different over HTTP.

**Test.** `WholeValuesTest.recordsAndListsAreKeysBothWays`.
