# A missing token file locked clients out

## How it showed

It was known from the manual. Two seconds after a token file went missing or became unreadable, as when an editor run by root replaces it,
the node answered 401 to its tokens while `/health` said 200. Clients take 401 as final, so every request that happened to reach that node
failed.

## Cause

The node treated a file that it could not read as one that lists no token.

## Fix

The tokens still don't work at that node, but they are suspended, not unknown: they get 503, and clients repeat on another node. Without its
file of client tokens, the node also fails `/health`. All is undone within a second of the file's return.

A folder or a loop of links in the file's place used to revoke nothing, since any other error was taken for a passing one. It now counts as
missing (`RoutesTest.aFolderInPlaceOfTheTokenFileListsNoToken`).

## Cost

If the file is missing on every node, every node is unhealthy.

## Test

`RoutesTest.aNodeThatLacksItsTokenFileSendsClientsElsewhereUntilItIsBack`.

## On the way

Going on with the old tokens was the obvious fix, and was rejected. The likeliest reason for an unreadable file is that someone has just
saved it, perhaps to revoke a leaked token, and the manual promises that such a token stops working.
