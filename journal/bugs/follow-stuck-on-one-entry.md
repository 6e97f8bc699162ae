# One journal entry stopped `skald follow` for good

## How it showed

An independent tester made a command return a map with two keys that both became U+FFFD, and another a number of over 1,000 digits. Every
later `follow` failed on that page with "answered 200 without JSON".

## Cause

The client parsed Skald's answers with the limits meant for clients' bodies, and took a failure for a proxy's answer. One such result also
left every call of its batch in doubt.

## Fix

`AnswerJson` reads answers without those limits. An object with a repeated name, or a number that no `BigDecimal` holds, is kept as raw
JSON, so `follow` prints what the node sent. The commands' writer has no limit on depth either: a value as deep as a node stores was one
level too deep inside its entry.

## Cost

None that was measured.

## Test

`TruthfulAnswersTest.oneOddResultSpoilsNoOtherAnswer`, and in `OutputTest`, `followPassesOnAnEntryThatATreeCannotHold` and
`followPassesOnAValueAsDeepAsANodeStores`.

## On the way

Merely allowing repeated names would have kept the last value, and dropped the other silently.
