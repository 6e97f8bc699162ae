# A restore took a build whose `@Added` had changed

**Found by** reading, when upgrades began to refuse such a build.

**How it showed.** An account was stored before it had a limit, and the next build gave it 100 with `@Added`. `restore --classpath` took a build that said 500, and every such account's limit changed.

**Cause.** `RestoreCheck` had its own list of checks, which lacked the two that compare a build with the one that runs.

**Fix.** `Builds.obstaclesTo` is the one list. A restore compares with the manifests in the backup's directory. A build that is among those is taken, as it must be for a backup from the middle of a deploy.

**Cost.** A restore does not run the old code, so it can't tell what shards give a field whose default a setting has changed. It may then refuse a build that an upgrade would take, and `--force` is needed.

**Test.** `RestoredDefaultsTest`.
