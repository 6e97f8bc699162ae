# A service's answer that was cut short passed as whole

## How it showed

Both cases were found by reading Netty. On HTTP/2, an answer that announced a body and ended with none reached the action as empty. On
HTTP/1.1, an answer with no length ends when its connection does, so a break in the middle of `125` gave `12`.

## Cause

Netty checks an HTTP/2 length only against a body that is not empty, since it can't tell which answers have none. For an answer without a
length, it takes any close for the end.

## Fix

`ResponseReader` leaves the call in doubt if a body was announced and none came, except for `HEAD`, 204 and 304. Over TLS, an answer that
ends by closing counts only if the closing notice came, as RFC 9112 asks. Without TLS, a clean close in the middle can't be told from the
end, and nothing can mend that.

## Cost

A service over HTTPS that gives neither a length nor chunks, and closes without the notice, now stalls its calls with that reason.

## Test

`SecureCallsTest`: `anAnswerOnHttp2ThatIsShorterThanItsLengthIsInDoubtUnlessItIsToHead` and
`anAnswerThatEndsByClosingIsWholeOnlyIfTlsSaysSo`.
