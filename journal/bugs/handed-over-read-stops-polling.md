# A read that was handed over to stopped polling

**Found by** an independent tester. A transfer handed over to an `ExternalRead`, whose polls stopped at nine tenths of the key lifetime.

**Cause.** Only a call's first action could be a read. A successor's failed poll left it in doubt. A first read that was refused after the point of no return was stopped by its key's age too.

**Fix.** `ServiceQueue.runsRead` says whether the present action is a read. If so, it is never in doubt and has no key to age. It asks the build, so nothing new is stored, and calls that have already stopped go on. A successor whose trail has an effect is no read, whatever a later build calls it.

The call as a whole still can't be dropped, and a refusal still waits if an earlier action may stand. The recipes' polling actions are now reads.

**Tests.** `ReadsTest.aReadThatWasHandedOverToOutlastsItsServicesKeys` and `soDoesAReadThatIsRefusedAfterThePointOfNoReturn`. The simulation's kiosk hands over to a read.
