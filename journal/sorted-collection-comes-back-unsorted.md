# A `PriorityQueue` or a `TreeMap` in a field of its interface's type stopped sorting

**Found** by an independent tester. After offers at 50, 10 and 30, the cheapest was 50.

**Cause.** The round trip compared contents and comparators, and took the natural order to need no keeping. The collection came back as a list or a `LinkedHashMap`, and the next turn added to its end.

**Fix.** A priority queue that would come back as anything else is refused. So is a sorted map or set in an initial state, at start-up, or in an ordinary class, since those exist to be changed in place.

**What is left.** A handler may still put a `TreeMap` in a record's `Map` field. It comes back equal and in order, but a later turn that adds to it in place appends. We meant to refuse that too, until we found our own simulation copying its
map into a new `TreeMap` in every turn, which is right and common. Refusing it at run time would fail working steps and their undos. The two uses write the same value, so only a mark in the stored JSON could tell them apart, and
the JSON of a map has no place for one.

**Test.** `StoredValuesTest.aCollectionThatIsThereToSortMustComeBackSorting`.
