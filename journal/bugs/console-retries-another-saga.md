# The console's Retry could hit another saga

## How it showed

An independent tester rested the pointer on a row's Retry while the reasons got shorter. The rows moved, and the click retried another saga.

## Cause

Under the pointer, rows kept their order but not their height.

## Fix

Cells that wrap keep their words and their width while the pointer is over their list. Things above a list can still move it, so a button
also ignores a click if the pointer was last moved to something else, and says so.

## Cost

A reason is not refreshed while the pointer is over its list.

## Test

`ConsoleTest`, in Chromium: `retryStaysUnderThePointerWhenReasonsChangeTheirLength` and
`aClickIsIgnoredIfAnotherRowsButtonHasSlidUnderThePointer`.
