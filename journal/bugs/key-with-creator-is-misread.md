# A record as a map's key was misread, or lost

**Found by** an independent tester, as `key-with-creator-is-misread` and `key-with-own-text-is-lost`. The Java client read `Guest("ann")` as `Guest("Guest[name=ann]")`, and a read gave `{"ann":5,"ann":7}`.

**Cause.** The spelling was chosen from a class's shape, and [three such guesses](map-keys-are-misread.md) had failed. No shape tells whether a constructor from a string undoes a `toString()`, and it may do so for only some values.

**Fix.** `KeyForm` says how a text is read, and `KeyWriter` runs the application's parser on each text before it uses that. The key's JSON is the fallback, so the reader takes a JSON object as JSON even beside a creator. A declared text is never replaced, since it may be a mask. If no text reads back, or a map has a text twice, the write fails and names the field.

**Rejected.** Refusing to store a state with such keys: storage has its own form, and the state may never be shown. Jackson's detection of duplicate names: it also refuses a type tag that repeats a field.

**Cost.** A key that has a parser is parsed once to four times for each answer.

**What failed.** I first let answers fall back from a record's own `toString()` to its JSON. An independent tester showed that this reveals what the text had masked in 0.4.0. Only requests do so now.

**Test.** `CompositeKeysTest`.
