# Half a character was changed, not refused

## How it showed

An independent tester saw the Java client turn half a surrogate pair into U+FFFD, where the manual promises 400. In a batch's `after`, half
a pair stood for the key `?`.

## Cause

The client wrote bodies with the method that makes answers valid. `after` was checked only for its length, and UTF-8 encodes half a pair as
a question mark.

## Fix

The client sends the text as it is, and the node refuses it. `after` is checked as an idempotency key is.

## Cost

A program that sends a string cut in the middle of a character now gets 400.

## Test

`TruthfulAnswersTest.halfACharacterIsSentAsItIsForTheNodeToRefuse` and
`SameValueTest.halfACharacterDoesNotNameTheCallWhoseKeyIsAQuestionMark`.
