# A feed's cursor outlived the history that it had read

## How it showed

An independent tester saw `skald follow` fail after a copy was put back, and then begin to succeed by itself, with 600 of 900 entries.

## Cause

The same as in [feed-skips-after-copy](feed-skips-after-copy.md), which another tester found separately.

## Fix

See there.

## Test

`FindingTest.aCursorFromBeforeACopyWasPutBackIsRefusedEvenOnceTheNewJournalIsLonger`, which also checks that a cursor from before the copy
goes on.
