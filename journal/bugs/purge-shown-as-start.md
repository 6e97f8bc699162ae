# `skald saga` gave a purge's time as the saga's start

## How it showed

It was seen in a walk through the manual: after a purge, `started` was the time of the purge.

## Cause

The command took the journal's oldest entry for the start, but a purge or the retention removes that entry.

## Fix

It shows `started`, and times relative to it, only if the oldest entry is the start. It also says when a saga has been purged.

## Cost

None.

## Test

`OutputTest.aPurgeIsNotTakenForTheSagasStart`.
