# Reading applications' JSON

## The problem

One record is read from three sources with three needs. A client's mistake must be refused by name: Jackson by default
reads `"1"` as a number, `1` as a string, and a missing string or list as null, which would become a 500 deep in a handler.
Stored state must accept a field added since, with its value from the initial state, yet refuse a field that it would
silently drop. Another system's answer may hold anything. Every turn reads and writes JSON, so this is on the hot path.

## Options

| option | verdict |
| --- | --- |
| Jackson's switches for missing and null creator properties | Not built: they apply to every component alike, so `@Nullable String note` can't differ from `String card`. |
| Read a tree, check it or merge it with the initial state, then bind | Not built: two passes and a tree on every turn, for a case that arises only after a deploy. |
| A reader of our own for records, inside Jackson | Chosen. Lists, maps, times, enums and type tags stay Jackson's. |

The reader fills an array and calls the canonical constructor. Only when a field is missing does it look for a default, by
walking the parser's own path into the initial value, so nested records gain fields too and the usual case pays nothing.
A record with Jackson annotations other than `@JsonProperty` and `@JsonTypeName` is left to Jackson, and then loses the
required-field check and the defaults.

Best of six rounds of 500,000 in a plain loop (not JMH), JDK 25, on a shared AMD EPYC machine:

| value | ours | Jackson's record reader | write |
| --- | --- | --- | --- |
| Stock, two numbers | 186 ns | 353 ns | 134 ns |
| A cart of three lines | 736 ns stored, 950 ns from a client | 2,006 ns | 480 ns |

The reader was written for its errors, and being twice as fast was a surprise. It also ended the thought of a binary
format for state: a checkout reads and writes some twenty such values, a few microseconds of a budget of 240.

## Values that came back changed

Reading a value back proves that it can be read, and we had taken that to mean that it is the same. A review compared many kinds of state
before and after, and three had changed without a word.

| state | came back as | now |
| --- | --- | --- |
| A plain class with a private field and no getter | The field's default | The write fails, and names the field. |
| 09:00 in Tokyo, as a `ZonedDateTime` or an `OffsetDateTime` | 00:00 in UTC, which can be another day | The zone and the offset are kept. |
| An enum constant whose `toString` another shares | The other constant, since Jackson 3 writes that text | Constants go by name. |

Comparing the two values would catch more, but would refuse every array and every class without `equals`.

## The fingerprint

"The same key with another body gets 409" needs a notion of the same body, kept for a day with every key. Hashing the
bytes would call a retry through another JSON library a conflict. Hashing the record written back would change when a
deploy adds a field. So the fingerprint streams the tokens, chains arrays and sums an object's fields, which loses their
order without sorting: 1,004 ns for the cart. It is not cryptographic. A client that crafts a collision with its own earlier
request gets that request's answer instead of a 409, and nothing else. Numbers are hashed as written, so `1` and `1.0`
differ. A test pins one value, because the hash is part of the stored format.
