# The console's Resolve misled about its outcome

## How it showed

An independent tester lost Resolve's answer, and the page reported a failure though the outcome was recorded. A slow answer closed the next
saga's dialog, with no message.

## Cause

The page took no answer for no effect, and every use of the dialog shared its state.

## Fix

Any write that gets no answer, a 503 or a proxy's error says that its outcome is unknown, and a later error in the same dialog recalls that.
An answer touches the dialog only if that still shows its own call, and otherwise appears as a notice with the owner's name.

## Cost

None.

## Test

`ConsoleTest`, in Chromium: `aResolveWhoseAnswerIsLostIsNotCalledAFailure` and
`aSlowResolveReportsItsOwnOutcomeAndLeavesTheNextDialogAlone`.
