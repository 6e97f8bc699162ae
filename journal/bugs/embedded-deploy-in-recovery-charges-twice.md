# A deploy to embedded nodes during a recovery charged repeats twice

**Found by** an independent tester, on three real nodes.

**How it showed.** Restored nodes ran on the application's own `java` command line. A deploy changed only a `callName()`. All 12 repeated bills were charged again, and nothing was listed.

**Cause.** A node knows which files are the application's only if `skald` made its command line. Any other node had just its manifest to tell builds apart.

**Fix.** Such a node hashes its whole class path, and `LastBuild` stores that with the manifest's digest. It counts the classes, and jars' resources outside `META-INF`. A folder's other files don't count, since they are often a node's own settings and logs.

The hash that indexes used depended on the order of the jars, which `lib/*` takes from the file system. Equal builds could so differ between machines. For both uses, order now counts only where it decides which of two classes is loaded.

**Cost.** Such a node lists its jars as it starts, beside the recovery of its log. It takes any changed library, Skald included, for another build. A name that comes from a setting, or from a resource in a folder, can still change unseen.

**Tests.** `embedded-deploy-in-recovery-charges-twice`, and three in `CodeDigestTest`.
