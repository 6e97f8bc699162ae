# An embedded node that crashed in its first start never started again

**Found by** an independent tester, who killed the process while it wrote its folder. Every later start said that the folder existed already.

**Cause.** A missing `node.toml` meant "write a cluster", and that refuses a folder with any part of one. It must, since a folder that has only lost that file holds data.

**Fix.** `ClusterSetup.writeIfAbsent` keeps a file, `skald-unfinished`, from before the first part until after the last. While it is there, nothing has run, and the parts may be written again.
Renaming a draft into place would have needed two renames, for the authority and the node, in a folder that may hold the user's own files.

**Cost.** None.

**Test.** `ClusterSetupTest.aFirstWriteThatWasCutShortIsBegunAgain`.
