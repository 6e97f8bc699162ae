# After a restore with newer code, `upgrade` refuses every sound build

Found by an independent tester. It is a regression from 0.4.0.

**Harm.** An upgrade that changes nothing stored is refused: it is said to lack "a migration of the result" of a step whose result has not changed. By reading, each attempt also holds back every new saga
at that step for 45 s. This lasts for as long as any saga holds the step, until the operator uses `--force`, which skips the real checks too.

**Promise.** upgrades.md lists what `upgrade` refuses. backup.md says to restore with the latest code.

**Trigger.** A backup is restored with `--classpath`, and since that backup a step has gained a result, or a handler has changed its kind. Later, an ordinary upgrade meets a waiting saga that took the step under the new code.

**Cause.** `Builds.update` drops a part's old duties and results from the history only when an announced build has reached every node. A restore checks that no work needs them, but leaves them there.
By reading, so does an upgrade of a stopped cluster, or one whose announcement is withdrawn or lapses before its last node restarts. 0.4.0 had no duties, so there only a command's changed result can do this.
