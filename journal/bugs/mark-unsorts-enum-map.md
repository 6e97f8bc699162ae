# One marked number turned a value's `EnumMap`s into `LinkedHashMap`s

**Found** by an independent tester, on real nodes. After a `Long` was put in another field, the most urgent ticket was the one of low priority.

**Cause.** A value with [marks](sorted-collection-comes-back-unsorted.md) is read by a second mapper, which gives every `Map` a stand-in class. So Jackson never chose an `EnumMap` for enum keys. The stand-in also reached the application, as the empty value of an added field.

**Fix.** An unmarked stand-in becomes the class that the plain mapper gives.
We weighed taking marks out. That would bring back a `TreeMap` that silently stops sorting, or refuse the many handlers that copy into one, and both are worse.

**Cost.** None. A `Map` with enum keys is in the constants' order, as on 0.2.0, and the manual now says so.

**Test.** `ClassMarksTest.otherFieldsAreReadAsTheyWouldBeWithNoMark`.
