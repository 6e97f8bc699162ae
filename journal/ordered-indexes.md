# Lists for support staff

## Problem

A trial's index of orders gave 409 for 65 s during a deploy that changed one action. Its newest 20 orders took a read of 1,265 rows, its sums took sixteen hand-made counters,
and stuck checkouts could not be indexed. Only the chosen designs were built; the others were rejected on paper.

## Keeping an index through a deploy

Terms came from decoded records, so [any new code might change them](bugs/mended-migration-leaves-index-wrong.md), and every deploy checked every owner.

| option | against |
| --- | --- |
| Answer during the check, with a flag | It leaves out matches, and few callers would read the flag. |
| Look at the bytecode of constructors and accessors | Most records check or copy a field, so they would gain nothing. |
| Store each migrated state during the fill | A mended migration could never take effect. |
| Read the fields from the stored JSON | A row may be shown otherwise than it is filed, if a constructor has since changed. We chose this. |

An index's *seal* hashes its definition and all else that such a reading needs: the number of migrations, and each field's stored name, `@Added` value and initial value.
A new build keeps an index that its shard had checked under the same seal, and tells no other shard anything. Seals are per index, so adding one leaves the others alone.

A value that needs a migration has no stored field to read. Code files it, and its shard then drops the seal, so the next build checks that index as before.
**So a type with old, unwritten objects still loses its indexes at each deploy.** Noting those owners, and checking only them, would shorten that wait but could not remove it.

`IndexPropertyTest` used to vary constructors and accessors, and expected look-ups to follow them. That is no longer the rule, so it varies the rest, and `IndexTest` checks that they have no effect.

## Order

Storage scans only forwards, through recent changes, sorted runs and RocksDB. A reverse scan in each was the larger change, so an ordered index has a second entry with every byte mirrored.
That doubles its messages and rows. Both are ordinary entries, whose "key" begins with the rank, so shards that hold them needed no change. A rank is a sign, an exponent and digits.
One spelling serves whole numbers, decimals and times, so none is squeezed into 64 bits.

An owner confirms the rank as well as the term. Otherwise a row whose old entry was not yet removed would be listed twice, or out of order.

## Totals

Each of a term's eight buckets keeps a count and a sum, in the batch that changes the entry. The entry records its amount. Plain deltas would be smaller, but after a lost node
owners post again and stale entries are swept, and both must leave the total right. Totals are not confirmed by owners, so they lag as entries do.
A total over a range would need a tree of partial sums, and was not built.

## Steps

A reply to one of several parallel branches skips the saga's full save, yet can change the step that it shows. That path now tells the index, but only if one reads steps.
`stalled` is what the saga's row records. The waits after a restore are worked out when asked for, so no write would tell an index of them.

## Measurements

`checks/scale/lists/run .` ran three real nodes with 12 shards on four cores, shared with its Python client, at a load average of 45 to 70. One value had a million matches, written in random order. Every answer was checked.

| one at a time, three rounds of 1,000 | p50, ms | p99, ms |
| --- | --- | --- |
| The newest 20, with states | 6.8; 5.3; 5.6 | 19.5; 11.8; 11.4 |
| 20 before a random time | 6.2; 5.8; 5.4 | 15.1; 14.6; 14.9 |
| The count and the sum | 2.0; 2.0; 2.0 | 7.4; 7.2; 5.6 |

All 303 totals that were asked for while another build was rolled out were right, and none got 409. What parsing the stored fields costs an indexed turn was not measured.

## An independent test

An independent tester built a small ticketing service from the manual, with five indexes of orders and sagas. Three real nodes took 5,000 sales and 15,000 amendments and deletions, through two kills, a pause, a split and a deploy.
Pages in both directions, ranges, counts and sums then matched scans, and did so again after a restore. No look-up failed meanwhile. A deploy that added a field and an index left the others answering,
and an index whose sum was changed gave 409 for 40 s of its roll. With both workers frozen, the counts by `step` and `stalled` matched 60 sagas' statuses.

Through the TypeScript client, the newest 20 of a million took 9.0 to 9.4 ms at the median and 29 to 36 ms at p99, in three rounds of 500. Four cores were shared with the client, at a load average near 100.
Taking the newest 50,000 out of the index did not slow it.
