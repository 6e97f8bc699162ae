# A map with its own reader of keys is misread

Found by an independent tester. **A regression:** 0.4.0 passes.

**Harm.** `state()` gives the key `Seat("A", "12")` as a seat whose row is `{"row"`, with no error, so a booked seat looks free. A message with such a map throws
`IllegalArgumentException`. Over HTTP the key changes from `A:12` to JSON text, while requests must still say `A:12`, so a client that sends back what it has read stores the wrong key.

**Promise.** `values.md`: Jackson's other annotations shape what clients send and see. `client.md`: an answer that can't be read throws.

**Trigger.** Plain use: a record as a map's key, with its own `toString()`, and `@JsonDeserialize(keyUsing = ...)` on the map's field. That is Jackson's usual recipe, and 0.4.0 needed some such recipe.

**Cause.** `CompositeKeys.declaresKeyForm` looks only at the key's class. So the new writer replaces `toString()`, while the field's annotation still chooses the reader.
