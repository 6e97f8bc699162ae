# Assumptions about calls that stay

Each of these can lose money or stall a call. For each there are two histories that look the same to Skald and need opposite answers, so a design can only choose which of them to get wrong. Each has a test that is expected to fail, or that shows the stall.
The proofs were written by a model, and have not been checked by machine.

An earlier version of this entry gave such a pair for more cases, and was too quick. A pair only shows that *one look* can't tell. These were then closed, or narrowed to what follows:

| case | what the pair had overlooked |
| --- | --- |
| [An event with no id](bugs/event-with-no-id-counts-twice.md) | It can be refused, and the provider repeats it. |
| [An unsigned answer](bugs/forged-worker-answer.md) | Workers can be upgraded first. |
| [No account, and no lifetime under Helm](bugs/undeclared-service-starts.md) | The build can be refused. |
| [A failed login](bugs/failed-login-stalls-decline.md) | The next attempt shows that the action has no client of its own. |
| [A split](bugs/slow-declines-stall-in-split.md) | It was only unbuilt. |

Three neighbours had been closed before: [a library's hidden resend](bugs/jdk-resend-passes-for-unsent.md), [a timer on one of the attempt's stages](bugs/timer-gives-stand-in-result.md) and [an unasked coding](bugs/unasked-coding-stalls-call.md).

## An outcome from the action's own future

One action copies the answer into a future of its own. Another lets its timer fill that future. Skald sees the same effect, answer and foreign stage.

Refusing both actions stalls the first after its effect, at every attempt. Skald takes the result, and refuses the hand-over, which could charge a second card.
We built [a second run with the answer at hand](bugs/own-future-hides-timer.md), to tell them apart, and undid it: an action's two runs need not meet the same world. (`CallOutcomesTest`)

## `NotSent` after a resend that leaves no trace

A library's connection is refused. Or it sends, loses the answer, connects again, is refused, and throws the same exception. Skald sees none of its sockets.
Believing neither would take `NotSent` away: every saga would then hold its stock through an outage, and be charged and refunded after it. So it is the application's word, as a `Refusal` is. (`NotSentTest`)

## An account with no name

After a restart, blocking code repeats a call in doubt. Its library has the same login, or one for another account, from a file or a vault that Skald never reads. Only the application knows, so it must say, and a name that is left unchanged is believed.

That a build which escapes the check is still run is a choice, and no proof. Stalling its repeats after each restart would be sound, and would turn each crash into an operator's work. (`AccountsTest`)

A header that varies, in a service with no name, is the same pair: a request's id, or another account's token. Values are never saved, so the first can't be sent again either. There Skald stalls, and the test kit shows that in the first test, with the mend.

## A plain decline after doubt

- **After a closed connection.** The server read the request before it closed, or did not. A plain refusal of the repeat says nothing of that, and [a protocol's word for it was false behind a proxy](bugs/haproxy-refusal-hides-charge.md). (`MisjudgedCallsTest`)
- **After a failed login under another leader.** That leader ran the same action, or an earlier build's that charged with a client of its own. Storing the build with the call would tell these apart unless there was a deploy, and was not built. (`CallOutcomesTest`)
- **After a stop.** A process that must end within a limit loses any answer that comes later, and that answer was a charge or a decline. (`MisjudgedCallsTest`)
- **After a split or a move, for an action's own code or a repeat.** This is no such pair. Such an attempt saves its effect through its leader as it goes, so it can't be passed on as it is, and is waited for 11 s.
