# A backup takes the older of two running builds for the newer

Found by an independent tester. A regression: 0.4.0 passes.

**Harm.** The backup reports success, with no warning, but `restore` refuses it: "that code can't read the backup". The message advises only `--force`. No data is lost, but the operator must work out that `--classpath` is needed, and find the newer build elsewhere.

**Promise.** `docs/backup.md`: "The code is what the nodes say that they run. ... If they run several builds, `restore` uses the newest."

**Trigger.** An upgrade with a migration stops after two of three nodes. A rollback is begun, and ended with Ctrl-C during its check, before it touches a node. A backup is then taken.

**Cause.** `RunningCode.of` orders builds by the highest folder in `lib` that has their files. The rollback has left `lib/3`, with build 1's files. No node has run it, and `cluster.json` does not name it, but it puts build 1 ahead of build 2 in `lib/2`.
