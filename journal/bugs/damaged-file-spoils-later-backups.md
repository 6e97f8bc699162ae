# One damaged object spoiled every later backup

**Found by** an independent tester, though the manual admitted it. After one byte had gone bad in the bucket, two more backups were reported as whole, and neither could be restored.

**Cause.** A backup shared a file once it had seen its name.

**Fix.** `BackupBucket.shareOrAdd` reads each shared file to its end, of the stores and of the code, and the decryption checks every byte. One that can't be read, for any reason, is uploaded again under its old name, which mends the earlier backups too.
We rejected reading a part of the files each time, since `--keep` would then still delete on the word of an unchecked backup.

**Cost.** Each backup downloads whatever it does not upload, at its `rate`, so it takes about as long as a full one.

**Test.** `BackupBucketTest.aSharedFileThatIsDamagedIsUploadedAgainForEveryBackup`.
