# The console's lists and counts misled

## How it showed

An independent tester saw that keys which differ only in spaces looked the same, that an emptied later page said "Nothing is stalled.", that
Overview counted 1 silent shard of 6, that a paused handler showed nowhere, and that `#/open/wallet` showed a script's error. `skald resume
TYPE` left the type's handler paused, and exited with 0.

## Cause

HTML collapses spaces. Each list spoke for the whole cluster from its own page, and Overview's page of three rows stops before it has asked
most shards. A paused step undoes its sagas, and so leaves no stalled work. `resume TYPE` names the type's own code, not its handlers.

## Fix

Such keys are quoted. A later page says "Nothing more". The count includes every shard without a leader. Overview and Stalled name paused
handlers, from what leaders already report. An address without a key says so. `resume TYPE` fails if one of the type's handlers is still
paused, and gives the command for it. It does not resume them all, since one may have been paused on purpose.

## Cost

None.

## Test

`ConsoleTest`, in Chromium: `aSearchTellsSpacesFromPlusSignsAndShowsThem`, `anEmptiedLaterPageAndAnAddressWithoutAKeySayWhatTheyAre`,
`aPausedHandlerShowsOnTheOverview` and the end of the test that drains a node.
`OutputTest.resumingATypeFailsIfThatLeavesOneOfItsHandlersPaused`.
