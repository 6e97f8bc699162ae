# `skald token add` made the token file unreadable to its node

**Found by** an independent tester, who ran the command as root beside a node that read the file through its group. Every client then got 401.

**Cause.** `Secrets.write` replaced the file with a new one, owned by the caller and private. It replaced a symbolic link in the same way, which cut the node off from a secret store. `revoke` and
`renew` share that method.

**Fix.** The new file gets the old one's owner, group and their permissions before it is renamed into place, and that place is the link's target. If the caller may not give a file to that owner, the command fails and
changes nothing there.

**Test.** `TokenCommandsTest.aChangedFileKeepsItsPermissionsAndItsLink`. A change of owner needs root, so only the tester's script shows that.
