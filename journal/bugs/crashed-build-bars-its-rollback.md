# A build that crashes once it is healthy bars its own rollback

**Found by** an independent tester (a model).

**How it showed.** The first node passed `/health` on the new build, and exited a second later. `skald upgrade` with the old build then failed, since the other two nodes could not be spared.

**Cause.** A new upgrade forgot which nodes the failed one had stopped, and left out any that was not running.

**Fix.** It takes over those that are down, and the roll starts them first, as `--resume` always has. The check still comes before that, so the node gets no build that can't read what it stored.

**Rejected.** Watching the node for longer would only move the time at which a crash is missed. Starting every node that is down would start those that an operator has stopped.

**Test.** `checks/finds/crashed-build-bars-its-rollback`, and `RollProgressTest`.
