# A backup to a URL reported success, and stayed on the local disk

**Found by** an independent tester. `skald backup --to s3://backups/shop` exited with 0, and wrote a folder named `s3:`. In a container, every backup would vanish with its job.

**Fix.** Every option that is a path, and every path in `node.toml`, goes through `LocalPath`. It refuses a colon before the first slash, which is how `scp` tells a host from a file, and so covers
`host:folder` too. It also refuses a leading `~` and an empty path, which name another place in the same silent way.

**Tests.** `LocalPathTest`. `CopiesTest` finds every such option of every command, and gives each a URL.
