# A search for a prefix with a space found other keys

## How it showed

An independent tester searched for `a ` in the console, and got `a+plus` in place of `a b`.

## Cause

Browsers and most libraries write a space in a query as `+`, and the node decoded queries as it does paths.

## Fix

The node reads `+` in a query as a space. In a time, where no space can be, it is still an offset's sign.

## Cost

A program that wrote a bare `+` in a prefix must write `%2B`.

## Test

`FindingTest.aPlusSignInAQueryIsASpaceExceptInATime`, and `ConsoleTest.aSearchTellsSpacesFromPlusSignsAndShowsThem` in Chromium.

## On the way

Changing only the console would have left every other client with the wrong answer.
