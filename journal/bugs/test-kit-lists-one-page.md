# The test kit listed only one page of stalled work

## How it showed

It was found by reading the kit. With 1,500 refused messages, `Sim.refusedMessages` and `Sim.stalled` gave 1,000.

## Cause

Both asked each shard for one page, and ignored its cursor.

## Fix

`Caller.stalled` follows the cursors, for both.

## Cost

None.

## Test

`LongListingsTest`.
