# What the Java client may believe

## The problem

The client reads states and results with its own copy of the application's records, which may be from another build. It could return a wrong value
in three ways. It missed a rename in a record with its own serializer. It read a field that had been removed as zero, and an amount that a migration had
turned from euros into cents as euros. And `@JsonInclude` omitted both a null and an empty list, which then read alike.

For the last, the node wrote an answer with the doubtful fields, and wrote it again without them if it was too large. That brought the wrong reading back, and
consumed a `Stream` twice.

## Options for other builds

None of the rejected ones was built.

- **Write the value again in the client, and compare.** It needs no change to the protocol. But it refuses sound values whose serializer masks or derives
  something, and can't see a change of meaning.
- **Hash the whole type, and read only plain records on a mismatch.** One `@JsonFormat` date anywhere in a state would then break every old client whenever any
  field was added to that state.
- **Hash only what the JSON does not show.** Chosen. The hash covers migrations, and the whole declaration of each customized class. Plain records add nothing, and are
  checked by their fields' names as they are read. Most types have the hash 0, which is neither sent nor stored, so a checkout pays nothing.

A saga's result has no declared type, so both sides hash the class of the value, or those of its items. Annotations are hashed without their default
attributes, since Spring Boot brings another release of Jackson, whose annotations have other ones.

An absent field now needs `@Added`, `@Nullable` or `Optional`. Zero is right for a field that was added and wrong for one that was removed, and the client can't tell which it was.

Names are not enough. An independent tester widened a node's types, as the upgrade check allows, and an older client read 200 as the byte -56, and the text "1" as an enum's second constant. Turning off Jackson's
coercions one by one would have missed rounding. So a single value is accepted only if the client would write it as it came.

The hash does not cover a serializer's code. A change of meaning there takes a migration, as it does in a handler.

## Options for `@JsonInclude`

The plan was to refuse at start-up a result whose `@JsonInclude` hides two values. That would have stopped every application with `NON_EMPTY` on a list, and could not have checked
a saga's result at all. Narrowing the annotation takes less code, and stops nobody: each field omits at most one value, so its absence has one meaning. The same introspector
writes the client's requests, where a required field is never omitted.

## What it costs

Clients' JSON no longer shares storage's reused generator. Writing a small record took 60 to 68 ns, and takes about 190.
