# A proxy's error was reported as "no effect"

## How it showed

An independent tester put a small proxy before a paused node. When the proxy gave up with a 500 whose body was JSON or empty, the client
said that the deposit had had no effect, and it was applied a second later.

## Cause

`Transport.read` took anything that parsed as JSON for Skald's words, and an empty body parses as `{}`. It also believed every 4xx, so a
proxy's 404 made `inspect` say that there was no such saga, its 422 became a `Refusal`, its 409 settled earlier attempts, and its empty 200
was a success.

## Fix

An error is Skald's only if its body is Skald's problem document: exactly three fields, with the right status and Skald's title for it.
`ProblemDocument` moved to `skald-model`, so that one class writes and recognises it. Any other error leaves a write unknown. A stranger's
408, 429 or 5xx is repeated. Its other statuses end the request at once, since they usually mean a wrong URL, and those that would read as a
verdict are shown as 502.

A success must be JSON, and a batch's, a state's, a journal's or a saga's must have its shape.

## Cost

A write that a proxy really did refuse, say with 403, now counts as unknown, and the calls queued behind it get 412.

## Test

`TruthfulAnswersTest`: `aProxysPassingErrorIsRepeated`, `aProxysRefusalSettlesNothing`, `anEmptyAnswerIsNoSuccess` and
`aSuccessOfAnotherShapeLeavesAWriteInDoubt`.

## On the way

A header that marks Skald's answers would be simpler, but nodes of 0.2.0 don't send one, and neither does the stream of sagas. The content
type is not enough either, since gateways write RFC 9457 too. The mock servers of the client's and the commands' tests gave errors with only
a `detail`, and now give the whole document.
