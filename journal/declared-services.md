# A service declares its keys' lifetime and its account

## The problem

Skald repeats a call in doubt under its key. That is safe only if the service still has the key, in the account that the repeat reaches. 0.5.0 assumed both.
It took three hours for any service's lifetime, and took any changed `Authorization` for a renewed token. `MisjudgedCallsTest` showed the second charge at another account.

## The lifetime

| option | verdict |
| --- | --- |
| Make it an argument of `Service.of`. | It is the earliest refusal, but no program could then compile against both this release and the last, which the upgrade checks need. |
| A node does not start without it. | This was the plan. Two independent testers' programs, about other faults, declare none and need no repeat. They would not have started. |
| With no lifetime, a call in doubt is never repeated. | Chosen. It is as safe, and needs no new state: such a service has a lifetime of zero. The node warns, the test kit refuses, and the stall names the mend. Deploying the declaration frees the calls. |

The price is that a team which uses neither the kit nor `skald upgrade`, and ignores the changelog and the warning, learns of it at its first failover.

A lifetime of zero was not enough by itself, in two ways that I found by reading. A first attempt had to leave within the lifetime or a second, so an action with a slow look-up could never have sent its request.
And a clock that is set back can give a call a negative age, which is less than zero. `KeyPolicy.DEFAULT` had to lose its three hours too, or `DEFAULT.withHeader(...)` would have gone on assuming them.

Every service in the tests and checks gained `withKeyLifetime`, which all five releases have, with the three hours that it had been given.

## The account

The name is compared only with itself. With none, every header and query value is compared instead.

| question | answer |
| --- | --- |
| Does a name that is declared later free calls that began with none? | No. The deploy that adds it may be the one that changes the account. It stalls nothing either, while the credentials stay. |
| What of a token that is renewed after a 401? | [The first attempt at this rule](bugs/changed-query-charges-again.md) stalled it. Now only a request that may have been applied is compared. One that was turned away is saved again with its new credentials, before it is sent. Without that second save, a later attempt with the old token would have passed. |
| Why are `Stripe-Account` and two others still compared under a name? | 0.5.0 stalled on them, and nobody who writes `withAccount("shop")` means to give that up. `withAccountHeaders` has gone. |
| Why is `withCredentialParameters` kept? | A query is not saved, and may hold an amount as well as a token. |
| Where is the name saved? | For a request, as one more entry among its digests, which 0.5.0 passes over. So it holds during a roll, and in a new cluster's first moments. A blocking call has no such place, so it has a field of format 6. |

A request with no header and no query grows by 11 bytes, which tell it from one that 0.5.0 saved. That was counted and not timed.

## What no rule here reaches

- A call that 0.5.0 began has no digest of its credentials. It goes on, since stalling would stop every call in doubt at the upgrade.
- With no name, Skald can't see a client certificate or a login in blocking code. Stalling all such calls would end every repeat of an undeclared database call.
- With no name, the salted digest of a weak password could be guessed from a backup. Under a name none is saved.

## Tests that the rules inverted

| was | is |
| --- | --- |
| `MisjudgedCallsTest.aCallInDoubtIsNotRepeatedAtAnotherAccount`, an open bug | `AccountsTest`, for headers, queries, a URI's user and blocking calls |
| `CallOutcomesTest`, `SavedRequestsTest` and `RepeatedCallsTest` let credentials change in a repeat | The same assertions, with a declared account |
| The history checker's requests have a header that varies | Its services declare an account |
| Nothing tested a service with no lifetime | `KeyLifetimeTest` |

The check `changed-credential-charges-again` is new. It takes a call that 0.5.0 left in doubt, and two later ones, through renewed and foreign tokens on a real node.

## What an independent tester found

The inverted tests are as strict as before: they keep their assertions, and `AccountsTest` adds the case that they now leave out. But each renewed its token within one attempt.

| fault | how it showed | mend |
| --- | --- | --- |
| Across attempts, any request that left counts as in doubt, so a 401 bound the call to the token that had just been turned away. Mending a wrong key stalled every call that had tried it. An `HttpAction` could never renew a token, and a 429 was enough to stall a request with an id of its own. | Seven new cases in `AccountsTest`. 0.5.0 compared none of this. | An attempt that was not let in leaves the request bound as it found it, or to no account. That is the form in which 0.5.0 saved requests, so it needs no new encoding. |
| A name that was declared while a call was in doubt never came to cover it. Nor did anything cover a call of 0.5.0, however long it went on. | One more case, and by reading. | A repeat that passes is saved with its own credentials, or its name. A call of 0.5.0 is unchecked only in its first repeat that is let in. |
| `skald upgrade` deployed a service with no lifetime. | `undeclared-service-is-not-deployed` | It refuses, at a stop too. The build reports this beside its manifest, since a manifest is stored and hashed. |

Three other mends were turned down.

- Taking a 401 for "not in doubt" would also change which refusals are believed, and when a key's age begins.
- Passing over `traceparent`, `X-Request-Id` and `Date` would be a table that guesses what a header means. So with no name, such a header still stalls a call after a 5xx or a failover.
- Refusing a service with no account would refuse every one that has no credentials. `skald upgrade` names them once, as the cluster leaves 0.5.0.
