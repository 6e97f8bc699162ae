# Blocking code in an inherited helper needs no account

**Found by** an independent tester. It is a gap in [the new refusal](undeclared-service-starts.md), and no regression, since earlier builds refused no such service.

**Harm.** The build is deployed with no account and no warning, so a call in doubt can be repeated at another account. The check shows only the deploy.

**Promise.** A service with blocking code "is refused without a name". The known issue excepted only an attempt that reaches that code through an interface.

**Trigger.** The action passes its attempt to a method that the client inherits from its superclass, and that method calls `attempt.blocking`.

**What was seen.** `skald upgrade` took the build in 2 of 2 runs. It refused it once the client's own class declared the method.

**Cause.** A class file names the receiver's class as a method's owner, and `BlockingEffects` read none of its supertypes. Behind that, safety rested on this inference alone.

**Fix.** With no name, a blocking call in doubt is repeated only by the process that began it. That process's random number is saved where the name's hash would be, as a negative number.
Any other stalls the call and asks for `withAccount`. One deploy with a name lets all such calls go on. An attempt that finds the call not in doubt saves its own number first.

| design | verdict |
| --- | --- |
| Refuse every blocking effect of a service with no name | It is the simplest. But a build that escaped the upgrade's check would fail every call from its first node on. |
| **Bind the call to its process** | Chosen. It stops a subset of those calls: only the ones that could charge twice. |
| The same, and delete the reading of class files | Every such program of 0.6.0 would roll with no word, and stall at its next crash. |
| Bind the call to its build | A login comes from the environment, and changes with no build. |

We had [rejected the binding](undeclared-service-starts.md) as turning each crash into an operator's work. That holds if it stands alone, but the check refuses nearly all such builds first.
So the check stays as an early notice, and now follows supertypes. It still misses subtypes, which costs a stall and no money.

**Cost.** A dozen bytes in the row of an unnamed blocking call. Nothing changes for a named one. A node of 0.6.0 takes the number for another account, and stalls the call too.

**Left.** A login that changes within one process, or a client certificate that changes with no name under `skald up`, is [an assumption](../assumptions-about-calls.md#an-account-with-no-name).

**Tests.** The check of this name, and in `AccountsTest`, `aBlockingCallInDoubtWaitsForANameAfterARestart`, which was an expected failure, and its two neighbours.
