# A `PriorityQueue` or a `TreeMap` in a field of its interface's type stopped sorting

**Found** by an independent tester. After offers at 50, 10 and 30, the cheapest was 50.

**Cause.** The round trip compared contents and comparators, and took the natural order to need no keeping. The collection came back as a list or a `LinkedHashMap`, and the next turn added to its end.

**Fix.** A priority queue that would come back as anything else is refused. So is a sorted map or set in an initial state, at start-up, or in an ordinary class, since those exist to be changed in place.

**What that left.** A handler could still put a `TreeMap` in a record's `Map` field, and a later turn that added to it in place appended. We meant to refuse that too, until we found our own simulation copying its
map into a new `TreeMap` in every turn, which is right and common. And a second tester saw an ordinary class that had worked on 0.2.0 get 500.

**Second fix.** JSON does have a place for a mark: its white space. A space and a tab after a map or a set say that it sorts (`ClassMarks`). 0.2.0's reader and all fingerprints pass over that, so nothing waits for format 3.
The refusals of sorted maps and sets are gone, except where no mark survives, as behind a type's own deserializer, or before a type's tag. Jackson buffers those fields, and our attempt to find their marks by path failed, since a buffer's paths are wrong. A value is written plainly first, and marked only if the round trip needs it. A generator does not know
declared types, so it marks all that it can, and a read then shows which marks to keep. Clients' bodies are stored as they came, so a mark is heeded only where it changes no value and no order.

**Cost.** A value that needs a mark is written twice and read three times when it is stored. A node on 0.2.0 drops the marks of what it rewrites.

**Test.** `StoredValuesTest.aCollectionThatIsThereToSortMustComeBackSorting`, `aTreeMapThatAHandlerPutsInAMapFieldGoesOnSorting` and `onlyWhatWasSortedGoesOnSorting`.
