# A later RocksDB's manifest could have passed for damage

**Found by** reading. Our check of a manifest's framing took any record type above 4 for damage. RocksDB defines more, and reserves some that readers may ignore. None is in today's manifests,
but an upgrade of the library could have had every store set aside at once.

**Fix.** A record of an unknown type is damage only if it fails its checksum. We still need the check, since RocksDB's reader loops on some damaged types.

**What remains.** `Ingestion` still cuts records from a manifest. It keeps a cut only if RocksDB then opens the store whole, and `StoreDamageTest` does so with the real library.

**Test.** `StoreDamageTest.aManifestRecordOfANewTypeIsDamageOnlyIfItFailsItsChecksum`.
