# Clean restarts put off a sound call

An independent tester found it. It is a regression: 0.4.0 passes.

**Harm.** A sound blocking call waits 30 to 45 s after two restarts of its node, and 10 to 15 minutes after three, far past its saga's deadline. An ERROR tells the operator to deploy a fix.

**Promise.** Retries wait at most 10 s (actions.md). Only work that a node has died in is put off (objects.md).

**Trigger.** The node gets SIGTERM while the call blocks for longer than the 2 s that a stop waits. The check has one node.

**Cause.** Since 16499e07, `FatalWork.Sequel` notes blocking code for as long as it blocks. A clean stop leaves those slots filled, so the next start counts each as a death.
