# `skald follow` saved its cursor before its output

## How it showed

An independent tester cut the power of the reader's disk just after a run. The cursor had survived, and the file of changes had 0 of 100.

## Cause

The output was only flushed to the page cache, while the cursor was synced.

## Fix

`StandardOutput` syncs itself if it is a regular file. `follow` does that before each save, and `export` before it ends. Both first end a
line that a crash left unfinished, or the first entry printed again would be glued to it and lost to any parser.

## Cost

One more sync for each page with entries.

## Test

`OutputTest`: `followPutsItsLinesOnTheDiskBeforeItsCursor`, `followDoesNotAddToALineThatACrashCutShort` and
`anExportIsOnTheDiskWhenItSucceeds`.

## On the way

Syncing blindly and ignoring the failure, as a pipe needs, would have hidden a real disk error too.
