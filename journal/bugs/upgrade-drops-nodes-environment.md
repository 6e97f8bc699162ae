# An upgrade takes the nodes' environment away

**Found by** an independent tester (a model).

**How it showed.** A cluster began with `STRIPE_KEY=... skald up`. After `skald upgrade` from another shell, the nodes read null.

**Cause.** Each node was started with the running command's environment.

**Fix.** A command reads a process's variables from `/proc` before it stops it, and gives the next process those that the command lacks. A node that was down, or is new, takes a running node's. To remove a variable, run `down` and `up`.

**Rejected.** Saving them in the cluster's folder would put secrets on a disk. A warning would come too late for an unattended job.

**Not covered.** The brief run that describes the new build has only the command's environment. A main class that needs a secret then fails the check, before any node is touched.

**Test.** `LaunchesTest`, and the check.
