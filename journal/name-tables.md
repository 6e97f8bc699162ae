# Parsing with no table of names

## The problem

Jackson shares one table of field names among a factory's parsers, and a parser that meets a new name copies all of it. A body with a map keyed by ids so cost
42 µs and 327 KB to read. The notes for Jackson 3.3.2 also name three faults in those tables, which any client's body reached. That release was not yet published, so we could not take it.

## The change

`Parsers` turns the table off. Jackson then uses its parser of characters, and decodes the bytes in a way that replaces malformed UTF-8 unseen. So `Parsers` decodes them first, and refuses what is malformed.
A client's body in UTF-16 or UTF-32, which Jackson used to detect, is refused by name. Services' answers and webhooks' events in those encodings still go to Jackson's detection:
refusing them too, as we did at first, stalled a saga whose service had already taken the money.

With no table, each name is a new string, and a checkout's body took 1,200 ns in place of 850. `PlainReader` now asks for the field that it expects next, which Jackson compares in place.

## Numbers

Nanoseconds of CPU to read one body, in three runs of 0.5.0 and this build side by side on a busy machine. Each figure is the best of 14 rounds.

| body | 0.5.0 | now |
| --- | --- | --- |
| A checkout of three lines | 708, 1,562, 1,196 | 818, 1,768, 1,487 |
| An event with one number | 182, 306, 193 | 160, 253, 187 |
| A provider's answer | 169, 238, 286 | 164, 302, 219 |
| A map with a repeated key | 299, 613, 333 | 319, 647, 427 |
| A map with a new key | 42,128, 46,794, 41,951 | 426, 826, 795 |

So a checkout's body still costs 0.1 to 0.3 µs more, of about 260 µs for the whole checkout. On a real node, a small call with a map took 36 µs with either kind of key, in one run.

A batch is decoded once and split by characters' offsets, and each body is encoded again, which gives its own bytes. An independent tester checked the other parsers of outside input:
the stream, webhooks, services' answers and the Java client use `Parsers`, and listings and Kafka's records already had no table.

## What we did not build

The parser of bytes can't run without a table: it throws when it adds a name to a placeholder. A new factory for each body shares nothing, but makes a table for each, and still runs the faulty code.
