# Blocking code in an inherited helper needs no account

**Found by** an independent tester. It is a gap in [the new refusal](undeclared-service-starts.md), and no regression, since earlier builds refused no such service.

**Harm.** The build is deployed with no account and no warning, so a call in doubt can be repeated at another account. The check shows only the deploy.

**Promise.** A service with blocking code "is refused without a name". The known issue excepted only an attempt that reaches that code through an interface.

**Trigger.** The action passes its attempt to a method that the client inherits from its superclass, and that method calls `attempt.blocking`.

**What was seen.** `skald upgrade` took the build in 2 of 2 runs. It refused it once the client's own class declared the method.

**Cause.** A class file names the receiver's class as a method's owner, and `BlockingEffects` read none of its supertypes. Behind that, safety rested on this inference alone.

**Fix.** The check follows supertypes. It still misses subtypes and functions, so the wider bug is open.

**Built, and undone** (66f7fb703). With no name, a blocking call in doubt was repeated only by the process that began it, whose random number was saved in place of the name's hash. Any other stalled the call, and asked for `withAccount`.
That is sound, but it made every crash or change of leader stall such calls under `skald up`, where they had finished. Two checks and three test classes failed until their applications were given a name. It also stored a new kind of value in format 6, and no independent tester had tried it.

| other design | why not |
| --- | --- |
| Refuse every blocking effect of a service with no name | A build that escaped the upgrade's check would fail every call from its first node on. |
| Bind the call to its build | A login comes from the environment, and changes with no build. |

**Tests.** The check of this name, and `AccountsTest`, which also expects the failure of the wider bug.
