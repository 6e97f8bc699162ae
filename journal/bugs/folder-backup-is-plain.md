# A folder backup could not be encrypted

**Found by** reading. Its files held every object's state, and digests of services' credentials from which a weak password can be guessed.

**Cause.** Only buckets had a cipher, because the command checks each copied table with RocksDB, which reads plain files.

**Fix.** `backup` and `restore` take the bucket's `--key-file` for a folder too, from format 7, with the same cipher. Each shard is checked in plain form under the cluster's own `run`, and only encrypted bytes reach the folder. A file's name ends with a number that comes of the key, so plain and encrypted backups share nothing, and a wrong key gets its own message. A folder whose last backup is encrypted refuses a plain one.

**Not the default.** The only key that Skald could choose is the one that it makes for the settings, in the operator's home. That is often on the machine whose loss the backup is for, so a default would turn an exposure into the loss of everything. It would also break each restore that gives its settings with `--app`.

**Cost.** With a key, each shared table is decrypted to a temporary file at each backup. A killed backup leaves those until the next to that folder. The lists stay plain, as before.

**Test.** `BackupTest#aFolderWithAKeyShowsNoDataAndMendsItself`.
