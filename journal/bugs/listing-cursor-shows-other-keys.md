# A listing's cursors held the keys of other types

## How it showed

An independent tester paged through stock items with a token for that type alone, and decoded the cursors. They held 78 of 100 wallets'
keys, which were e-mail addresses.

## Cause

All types share one table, and `Scan` gave the key of the first row that it had not looked at.

## Fix

A full page's cursor is just after its own last row, which the reader has been shown. A page that stops for its budget ends between hashes,
and its cursor has only the start of a hash. Old cursors still work, since all are just places. If a whole budget of 1,024 rows has one
hash, the cursor is still a key.

## Cost

A few rows are examined twice.

## Test

`FindingTest.aListingsCursorsHoldNoKeyOfAnotherType`.

## On the way

The first fix gave the shortest key between the last row and the next. But a page that stops for its budget does not know the next row, only
the place just after its last, so the shortest key was the last one in full. The test caught that. A cursor of exactly four bytes is taken
for the start of a shard, and makes the gateway ask 32 shards, so these have five.
