# A service with no account or no key lifetime was deployed

**Found by** an independent tester, and long kept as assumptions.

**How it showed.** Blocking code left a call in doubt, a deploy changed its library's login, and the repeat charged the other account. Nothing had asked for `withAccount`, and the manual's own recipe for PostgreSQL had none.
Under Helm no `skald upgrade` runs, so even a missing key lifetime only warned, and showed at the first failover.

**Fix.** A service must name its account if Skald can't see its credentials: it has `withTls`, or an action or an undo calls `attempt.blocking`. The test kit and `skald upgrade` refuse such a build, as they do one with no lifetime.
So does a node that `skald node` starts, which is how the image and the systemd unit start it. A roll then stops at its first pod, whose log has the mend.

| design | verdict |
| --- | --- |
| Every service names an account. | It stops programs whose requests Skald already compares, header by header. |
| Every service with an action that is no `HttpAction` does. | It stops most of those too, and misses an `HttpAction`'s blocking undo. |
| An unnamed blocking call is repeated only by the process that began it. | It is sound, but each crash becomes an operator's work. |
| Derive a name from the service's fields, or the environment. | A pool or an SDK's client hides its login, and what else differs between nodes would stall sound failovers. |
| Any node refuses to start. | `skald up` would stop a developer's cluster that needs no repeat. |
| **Read from the action's class file whether it calls `attempt.blocking`.** | Chosen. It follows the attempt into helpers. |

**Left.** An attempt that reaches blocking code only through an interface is not followed, and `skald up`, other launchers and `--force` only warn. A name can also be left unchanged, which [no design sees](../assumptions-about-calls.md#an-account-with-no-name).

**Cost.** A few class files are read at the start, and only for a service with no name.

**Tests.** `AccountsTest.aServiceWhoseLoginCannotBeSeenMustNameItsAccount`, and the check `undeclared-service-is-not-deployed`.
