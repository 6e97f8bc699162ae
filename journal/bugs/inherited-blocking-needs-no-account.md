# Blocking code in an inherited helper needs no account

**Found by** an independent tester. It is a gap in [the new refusal](undeclared-service-starts.md), and no regression, since earlier builds refused no such service.

**Harm.** The build is deployed with no account and no warning, so a call in doubt can be repeated at another account. The check shows only the deploy.

**Promise.** A service with blocking code "is refused without a name". The known issue excepts only an attempt that reaches that code through an interface.

**Trigger.** The action passes its attempt to a method that the client inherits from its superclass, and that method calls `attempt.blocking`.

**What was seen.** `skald upgrade` took the build in 2 of 2 runs. It refused it once the client's own class declared the method.

**Cause,** read and not confirmed by a change. A class file names the receiver's class as a method's owner. `BlockingEffects.areMadeBy` reads that class, and none of its supertypes.

**Siblings,** not tried. A default method that the service's record inherits, and an abstract method that a subclass implements.

**Test.** The check of this name.

**Open.**
