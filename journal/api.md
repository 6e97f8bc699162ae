# The public API

## Problem

Every system we studied leaves the undo to the user's discipline: a `catch` block, a list of compensations, a failure
route. Temporal's own Javadoc registers the undo after the call, which misses a call that timed out but succeeded. We
wanted the compiler to ask for the undo, and no rules about determinism.

## Options

| option | for | against |
| --- | --- | --- |
| Straight-line code, replayed (Temporal, Restate) | Reads like a method. | Determinism rules; undos by hand; a thread or a replay for each waiting saga. |
| Annotated classes with generated stubs (Orleans, Akka) | Familiar. | A processor or proxies; nothing ties an undo to its step. |
| A message is a record with its handler, and a saga is a declared plan | The undo is an abstract method. Progress is data, so a waiting saga is one row. | No loops in a plan. |

We took the third, and wrote Tidewell against it before any runtime existed. Its checkout plan is about ten lines.

## What changed from the first sketch

- **`ExternalStep.undo` gets the result.** The sketch cancelled by key, in advance. No real provider promises that, so
  the runtime settles an unknown call first, and the undo only ever sees an applied one.
- **`Step` and `StepWithResult` are two types.** With one, all three of Tidewell's steps would have been
  `Step<S, Void>`, returning `turn.reply(state, null)` and taking a `Void` in their undo.
- **Messages are closed unless `@Exposed`,** and a step can't be exposed at all. The other default would let a client
  call `debit` because someone forgot an annotation.
- **No `Id<S>`.** A message's class already names its object type, so a key is a string.
- **Actions are asynchronous, with the node's own HTTP client.** A blocking form needs two thread hand-offs for each
  call, at 40 to 80 µs each here, against a budget of 240 µs for a whole checkout. `attempt.blocking` remains for SDKs.
- **`attempt.http(request, reader)` came second.** `Refusal` is checked, so the first `Payments` needed
  `thenCompose` and `failedStage` to decline a card. The overload halved it.
- **State is decoded for each turn and encoded after it.** We expected to need a cache of decoded objects, and to freeze
  their collections. All JSON reading is about 5% of a node's CPU under checkout load, and a handler that changes a
  list and then throws can't corrupt anything.
- **A step that throws counts as refused.** Parking it would hold the saga's other reservations until the deadline, for
  the same end. An event has nobody to tell, so it parks.
- **Pipelining clients name their previous call's idempotency key** (`after`), rather than a sender and a sequence
  number. It rejects the same gaps, and needs no second table with its own lifetime.

## Known awkwardness

`stepIf` around a step with no result always gives an empty `Optional`. Plans can't loop, and can't nest sagas except
through a handler's `turn.start`.
