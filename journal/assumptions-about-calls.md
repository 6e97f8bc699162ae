# Assumptions about calls that stay

Each of these can lose money or stall a call. For each there are two histories that look the same to Skald and need opposite answers, so a design can only choose which of them to get wrong. Each has a test that is expected to fail, or that shows the stall.

Three neighbours were closed: [the JDK's hidden resend](bugs/jdk-resend-passes-for-unsent.md), [a timer on one of the attempt's stages](bugs/timer-gives-stand-in-result.md) and [an unasked coding](bugs/unasked-coding-stalls-call.md). The designs below were reasoned through against the code, and not built.

## A result from the action's own future

One action copies the answer into a future of its own. Another lets its timer fill that future. Skald sees the same request, answer and foreign stage. Refusing both stalls the first after its effect, at every attempt. (`CallOutcomesTest`)

## An account with no name

After a restart, blocking code repeats a call in doubt. Its library has the same login, or one for another account, and Skald sees neither. A client certificate can be seen, but a renewal and a change of account both give a new one.

Stalling every such repeat after a restart would turn each crash into an operator's work. Requiring a name stops programs that work, and a name is as easily left unchanged as left out. A header that varies is the same pair, and there Skald stalls, since it has seen a change. (`AccountsTest`)

## A webhook's event with no id

[A repeat and a second payment can have the same bytes](unavoidable-limits.md#a-webhooks-event-with-no-id), and a provider may change a field in each copy. So a hash of the body would drop some payments and still miss some repeats. A delivery is made at run time, so no deploy can find one with no id, and refusing it would turn away the payments of a program that works. (`WebhookRepeatsTest`)

## A worker's unsigned answer

A forged answer over plain HTTP is byte for byte that of a worker which follows the published protocol.

| design | what it gets wrong |
| --- | --- |
| Verify a signature if there is one | The forger leaves it out. |
| Require one once a service has sent one | The forger strips it from the start, and a rollback of the workers stalls every step. |
| Require one, unless over HTTPS or loopback | It is sound. But every earlier worker, any in another language, and `FakeWorker`, which has no secret, would stall in mid-roll, on networks that their operators trust. |

So this one is a choice, and no proof: the third design would do, in a release after one whose workers sign. It also needs an `HttpAction`'s reader to see its request, which is new API. It would still leave inputs and results readable, which HTTPS does not. (`RemoteStepsTest`)

## A service with no key lifetime, under Helm

The service remembers a key, or has forgotten it, and only the declaration says which. So a call in doubt is listed and never repeated, which loses nothing. Refusing to start would finish no such call, and would stop a node that restarts on the build that it already ran. (`KeyLifetimeTest`)

## A plain decline after doubt

- **After a closed connection.** The server read the request before it closed, or did not. A plain refusal of the repeat says nothing of that. (`MisjudgedCallsTest`)
- **After a failed login.** An action that has not yet asked for its effect has sent nothing, or has charged with a client of its own. Trusting the first [lost an undo](one-effect.md#an-actions-own-client). (`CallOutcomesTest`)
- **After a split or a stop.** This is no such pair, and is a bug. A hand-over passes its attempts' answers on, and [no length of wait can replace that](bugs/slow-call-undoes-others-in-split.md). But a passed answer finds its call by a resident number, and a split spills every call to rows. It would have to name the row, go to both halves, and keep their new leaders from repeating those rows meanwhile. That was not built. (`slow-declines-stall-in-split`)

## A hand-over from a foreign stage

`cached.thenCompose(http).thenCompose(then)` runs the same code of Skald's whether or not a timer ended the stage in the middle. Going by the thread that runs it [charged 4 of 1,200 sales twice](one-effect.md#an-actions-own-timer). A method that takes the effect's stage would mend only programs that are changed, and those can already chain to that stage. (`CallOutcomesTest`)
