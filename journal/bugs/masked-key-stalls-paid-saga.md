# A masked key stalled a paid saga

**Found by** an independent tester, on a real node. [Reading keys back](key-with-creator-is-misread.md) had made it. No release had it.

**Cause.** The constructor of a record of one string counted as the application's parser, so a mask was refused as a misreading. And the string was taken for the only field of the record's JSON, which a derived property defeats.

**Fix.** Such a record's declared text stands, as the mask of any string does. The Java client refuses one that would not be written as it came. The string is found by its name, and one that is null or hidden is spelt as JSON.

**Cost.** A mask that is its own mask is read as the key, as a masked field is read as its value. Two keys with one mask are still refused.

**Test.** `CompositeKeysTest.aRecordOfOneStringMayBeMaskedOrNullOrDeriveMore`.
