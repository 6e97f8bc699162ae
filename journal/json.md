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
A record whose Jackson annotations do more than rename or tag is left to Jackson. At first it lost the required-field check
and the defaults, so one `@JsonFormat` turned a missing amount into 0. Now a wrapper around Jackson's instantiator applies both.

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

We then decided against comparing the two values, since `equals` would refuse every array and every class that lacks it. That
was the wrong conclusion: the next review found four more (a derived `@JsonProperty`, a comparator, decimals under `Object`, and a
field added inside a list), and `equals` would not even have seen the comparator. Mending cases one by one does not end, so
`RoundTrip` now compares by structure: fields by reflection, items in order, numbers by value. Writing its tests turned up
three more of the kind, all caught by the one rule: a subclass without a tag, a time finer than its `@JsonFormat`, and enum constants
that share a `@JsonValue`. A `Set` also lost its order, and is now read as a `LinkedHashSet`.

Plain types (records of scalars and lists) still skip the read-back, so the checkout pays nothing. The hole that leaves is a plain record whose
constructor or accessor alters its value, which reflection can't see. So every codec reads back its first hundred writes, and all of them once one has differed.
Comparing made a map's write half as slow again (546 to 816 ns), so sets and maps with string keys are now only looked through for comparators and odd keys.

| choice | other options |
| --- | --- |
| Decimals under `Object` are always `BigDecimal`. | A `Double` when the text is what `Double.toString` gives would have kept more classes, but a price's class would then depend on its digits. |
| A field added inside a list needs `@Added`, or the read fails. | Zero was the fault. Copying from the initial list's first item would give every old line the welcome gift's discount. |
| An untagged interface is refused at start-up. | Tagging sealed interfaces ourselves would change the JSON that clients and providers are sent. |
| A default is parsed afresh from the initial state's JSON. | Handing out the initial state's own list let one customer read another's card. |
| A saga's cached input is shared only if a walk finds it immutable. | Parsing it for each step costs about 640 ns for the cart, and the walk about 50 ns. Unmodifiable lists from the reader would break `lines.sort(..)`, and miss a constructor that copies. |

Best of ten rounds of 200,000 in a plain loop, best of three runs, on a busy shared machine where single runs differ by half:

| ns | before | after |
| --- | --- | --- |
| Stock, read; write | 152; 113 | 151; 117 |
| The cart, read; write | 638; 401 | 638; 390 |
| A map of five numbers, write | 546 | 816 |

With maps only looked through, a later best of five gave 115 ns for that map against 462 ns for 0.1.0. That build also had other changes to writing.

## The fingerprint

"The same key with another body gets 409" needs a notion of the same body, kept for a day with every key. Hashing the
bytes would call a retry through another JSON library a conflict. Hashing the record written back would change when a
deploy adds a field. So the fingerprint streams the tokens, chains arrays and sums an object's fields, which loses their
order without sorting: 1,004 ns for the cart. It is not cryptographic. A client that crafts a collision with its own earlier
request gets that request's answer instead of a 409, and nothing else. Numbers are hashed as written, so `1` and `1.0`
differ. A test pins one value, because the hash is part of the stored format.
