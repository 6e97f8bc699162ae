# States, outcomes and collections for other stores

**The problem.** A trial by a model, acting as a new user, copied wallets to Postgres. The feed gave messages and no state, so it read each changed object again, and took
four minutes for what Skald had taken in half a minute. It could not follow sagas, and `skald export` left collections out without a word.

## Erasing states

A state in a journal entry gets the feed's order, cursors and expiry for nothing. But entries share blocks, and a deleted object's states must leave the disk
within `eraseWithin`. Only the last of these designs was built.

| design | what we saw in it |
| --- | --- |
| Show the object's present state when the feed is read. | It stores nothing, but skips states, and shows one beside a message that did not make it. |
| Blank the entries at the deletion, as a saga's purge does. | Each blanked entry rewrites a block, so deleting a busy object could rewrite a day of its shard's journal. After a split, the other half's copy would need the same. |
| A row for each state. | It needs its own expiry, its own removal, and a read for each entry. |
| **Encrypt each state under a key in its object's row.** | A deletion drops the key, which erases every copy at once. |

The price is 16 bytes an entry, 25 an object, and a state that no longer compresses. It is AES in counter mode. It needs no tag, since blocks have checksums, and
the key's name tells an object from a deleted one of the same address.

## Outcomes

A saga's entries hold only a checksum of its address. Writing the id in every last entry would have made all sagas followable, but at the cost of logged bytes for each checkout,
so a type must be added to the feed. That opens a gap: a build that has not added the type may lead for a while. So each leader records since when the type has been in the feed, and an older cursor gets 410.
Objects need no such rule, as their entries are always there, with or without a state.

The outcome is read from the saga's row. So the result is not stored again, and a purge holds at once.

## Collections

A request for each object would be slow for many small collections, and one line for each would be unbounded for a large one. So a scan gives the first 100 entries, and a cursor for the rest.
Timing this found [a bug that the tests had missed](bugs/empty-cursor-ends-a-list.md).

## Measurements

One node and its Java client shared a process and two cores of a crowded machine. These are the ranges of three rounds, each after a first that is left out, except for the exports.

| a second | without states | with states |
| --- | --- | --- |
| Turns, 50-byte state | 56,000 to 71,000 | 57,000 to 80,000 |
| Turns, 100 kB state of one repeated letter | 1,040 to 2,090 | 690 to 1,150 |
| Entries read, 50-byte state | 103,000 to 234,000 | 101,000 to 168,000 |
| Entries read, 100 kB state | 2,700 to 5,200 | 580 to 650 |

With small states, the cost of a turn was lost in the noise. Outcomes were read at 141,000 to 162,000 a second.
Exporting 50,000 objects with three entries each took 4.7 to 8.7 s, and one object with a million entries 11.6 to 14.4 s. Starting the command and scanning took about 2 s of each.
