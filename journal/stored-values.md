# Storing a closed set of types

## The problem

Storage used Jackson, with all of its annotations. To promise that a value comes back as it was, the code had to ask arbitrary
serializers what they meant. It read every write back and compared it, fed deserializers nonsense to find their fallbacks, kept
metadata in white space, and guessed from a list item's first field which stored record a new one was. The package grew from 2,662 lines
to 8,362 in one release, caused 77 of the indexed bugs, and still lost fields. The read-back alone cost 24 CPU-µs of a checkout.

## The rule

Storage knows a closed set of types, checks each once at start-up, and writes every field. So an absent field was added later. An unknown
field is kept at a state's top level or in an `Unknown` component, and otherwise the turn that would write waits.

This did not make the code shorter. The codec is 3,850 lines and the frozen reader 1,670, beside what clients' JSON still needs. We had estimated 1,000 new lines.

## JSON or binary

One thread on JDK 25, on a machine that others kept at a load of 50 to 65. Each figure is the best of seven spells of 250 ms, and the range is over
three alternating runs. The stock has two numbers, and the carts have 3 and 1,000 lines. LZ4 is over a batch of different values, as in the log.

| value | codec | write, ns | read, ns | bytes | after LZ4 |
| --- | --- | --- | --- | --- | --- |
| Stock | 0.3.0 | 233 to 368 | 128 to 173 | 33 | 10 |
| | JSON, as built | 45 to 52 | 30 to 43 | 35 | 10 |
| | Binary, by position | 8 to 12 | 9 to 14 | 4 | 4 |
| Cart | 0.3.0 | 1,858 to 6,563 | 614 to 1,329 | 250 | 58 |
| | JSON, as built | 276 to 333 | 241 to 254 | 252 | 58 |
| | Binary, by position | 87 to 151 | 131 to 202 | 89 | 42 |
| Large cart | 0.3.0 | 189,000 to 203,000 | 97,000 to 110,000 | 34,779 | 9,210 |
| | JSON, as built | 44,000 to 75,000 | 37,000 to 43,000 | 34,781 | 9,210 |
| | Binary, by position | 16,000 to 21,000 | 17,000 to 24,000 | 13,682 | 7,822 |

A write into the caller's buffer allocates 40 bytes, whatever the value. It was 1,521 for a cart.

We expected binary to be no faster, and were wrong: it is two to five times as fast. But that prototype is a floor. It has no names, no header and
no check of constructors, so it can't tell an added field, keep an unknown one, or be shown without its class. To do those it needs either names in every
value, which takes back most of the size, or a table of writers' schemas that every backup, split and journal entry must carry. A checkout's 23 writes and reads
are nearly all as small as the stock, so we estimate about 2 µs with JSON, and about 1 µs to gain, of a budget of 120. We chose JSON. The prototype was
never part of the project, so there is no commit to name.

## How it stays quick

- A record's fields are composed into method handles, which the JVM compiles as straight-line code. The first try expects exactly this build's names, in order.
  Any other value is read again by a general reader. Falling back for each record, and not for the whole value, would take exponential time in a recursive type.
- A write proves that the value survives without parsing it: it calls the record's constructor on the record's own fields, and compares. At first that
  made a copy of each record, 24 KB for the large cart. With the constructor and the comparison in one handle, the JVM removes both.
- That check can be inconclusive. A constructor that sorts its list in place throws when it is lent an unmodifiable one, and may restore a comparator
  that storage would lose. Members of a set may become equal once read. We first meant to refuse all of these, which would have broken sound programs. They are
  read back instead, once for the whole value. Tidewell has none.

## With cold caches

The estimate of 2 µs was wrong. In a profile of three saturated nodes, writes took 4.6 CPU-µs of a checkout, reads 1.8, the hash 1.1, and parsing with Jackson 2.8.
There, every method handle, small array and virtual call is a cache miss, and the nodes' limits on inlining cut the handles' straight-line code into calls.

We timed one checkout's values (13 writes, 11 reads and a hash, of nine types) with the nodes' JVM flags, and wrote over 2 MB before each round. Separate processes
differed by 60% on this busy machine, which hid every gain. So all versions ran in turns in one JVM, each with its own class loader. That also makes the caches colder, so
compare only within a table. Each row adds to the one above, and gives three runs' medians in ns. A difference under about 200 is noise.

| change | write | read | hash | kept |
| --- | --- | --- | --- | --- |
| None | 4,256, 6,139, 7,531 | 2,043, 2,885, 3,225 | 1,362, 2,193, 2,564 | |
| Rare paths of `Input` and `Output` in methods of their own | 4,637, 6,550, 7,421 | 1,913, 3,035, 3,264 | | no |
| String fields pass by their coder | 4,798, 6,619, 7,461 | 1,882, 2,944, 3,184 | | no |
| A field's name as two numbers (`Literal`) | 4,306, 6,269, 7,221 | 1,743, 2,534, 2,835 | | yes |
| Common lists are known without a `ClassValue` | 4,356, 6,289, 7,451 | | | no |
| The write and the constructor's check in one handle | 3,826, 5,248, 5,869 | | | yes |
| Eight digits at once, with no branch on their number | 3,635, 5,118, 5,689 | | | yes |
| A name has a handle apart from its value's | 3,275, 4,857, 5,399 | 1,712, 2,524, 2,734 | | yes |
| A buffer's first size follows the type | 3,275, 4,426, 5,187 | | | yes |
| Unknown fields in a method of their own | 3,155, 4,306, 4,938 | | 1,332, 2,273, 2,664 | yes |
| One handle gives all the fields to hash | 3,115, 4,357, 5,388 | 1,623, 2,384, 2,814 | 1,092, 1,572, 1,943 | yes |

The digits, the buffer and the unknown fields each gain about as much as the noise. The name needed its own handle because the JVM refused to inline a field's
whole method ("already compiled into a big method"), and so lost its constants. Skipping Jackson's detection of the encoding gained nothing.

With only the kept changes, and as the mean of six copies in two JVMs, writes went from 5,188 ns to 3,637, reads from 2,215 to 1,930, and the hash from 1,450 to 1,129.
We did not measure this on nodes. Parsing stays near 3,400 ns for a checkout and the provider's answer. A parser of our own might cut that, but would repeat a library.

The profile also gave about 8 µs to `Input`, `Output` and `Address`. That gathers at a few callers, where they first touch cold data: 1.4 of the 2.0 µs in `Input.u8` were under
`ChangeIndex.change`, and 0.95 of the 1.0 in `Bytes.getInt` under `RowCache.holds`. So we take it for those callers' cache misses, which no change to the buffers removes.

## Options for the rest

| question | rejected | chosen |
| --- | --- | --- |
| A sorted set in a `Set`, and a `Long` in an `Object` | Wrappers such as `{"@long": 5}` collide with a user's keys, and show in journals. | One control byte before the value. JSON never has one, so showing a value is a filter that needs no type, and an unknown field keeps it. |
| A field that is unknown in a collection's value | Keeping it under its key gives a new address the old one's flat number, when a turn moves the old one. | It needs `Unknown`, like a list's item. |
| A saga's result | Storing only what clients see loses what `@JsonFormat` cuts, for a callback that a repeated start brings later. Storing only the stored form ignores the annotations. | Both, and only one if they are equal. |
| An accessor of the record's own | Refusing it takes a read-back. | The field is stored. |
| `@JsonIgnore` beside a creator or an any-getter | The component may have been stored by those, and would now vanish. | Refused at start-up. |

## A roll that adds a nested field

An old build can't change an object that the new one has written, so its sagas wait and may be undone. We expected to need leadership to seek upgraded
replicas. That would put every shard of a small cluster on its first upgraded node. It is also needless: each shard has one preferred leader and each node
restarts once, so in an orderly roll no shard goes from the new build to the old. Only an old node that comes back does that, as it claims its shards. In a
simulation of that, sagas were undone at their deadline. So the directory now lists the nodes whose build can't change what another running build stores, and a leader that is not
listed refuses their claims. If an upgraded leader dies, an old replica may still be elected, and that work waits until an upgraded one leads.

On three real nodes, `skald upgrade` added a field to a list's items under 100 sagas a second with a deadline of 10 s. All 5,577 completed, in one run.

That still undid sagas whenever the wait outlasted their deadline. No rule for leadership can mend it, since the node that died may be the only one with the new build.
Nor can the old build write the value without losing the field. So the saga has to wait, and the question was for how long.

| option | outcome |
| --- | --- |
| No deadline runs while any step waits for another build | Not built. After a forced deploy that build never comes, and stock would stay held. |
| When the deadline comes, put it off if a node is outdated | Not built. The roll can end between two attempts, which are up to 10 s apart, and the deadline would then undo a saga that was about to succeed. |
| Each time a step comes back while a node is outdated, the deadline begins anew from the next attempt | Chosen. It costs other sagas nothing. A child tells its parent, whose deadline would otherwise undo the tree. |

In `RolledOutFieldTest` the only upgraded node is down for 18 s, with deadlines of 10 s. Sagas were undone without the rule, and none is with it.
On three real nodes it was down for 45 s, with deadlines of 30 s. By then 427 items were listed as stalled, and all 1,042 sagas completed once the roll had ended, in one run.

## Values of earlier formats

A frozen Jackson reader opens them, and the next write converts them. It has none of the old probes. For a type whose annotations could drop or replace
something, one check stands for them all: Jackson must write back everything that was stored, or the turn waits for a migration. Plain records skip it. Otherwise
a constructor that had since learnt to trim a string would have stalled every old object.

To test it, we ran 0.3.0's own tests of values with its codec, and gave each of the 38,376 values that they stored to the frozen reader. All came back the same. Storing
them anew found that an interface's `defaultImpl` was not among its members. The project keeps samples that each release's own codec wrote.

A null that 0.2.0 omitted can't be told from an added field, since the fact was never stored. The changelog gives the step.

## What an independent tester then found

- A state's migration did not reach other places that store its record, so an undo refunded 50 cents for 50 euros. Refusing all such places would have made a
  command that returns its state unusable in a saga, and only at run time. So a whole value borrows the state's migrations, and only a nested one is refused.
- The frozen reader filled an `Unknown` from an old value, but only for plain records in plain types. We removed that, and such a value waits for a migration.
- Clients got a generic result without its tags, once a saga's result was always shown by its run-time class.
- An `Object` field that only an annotation made readable passed start-up, and failed at every write.
