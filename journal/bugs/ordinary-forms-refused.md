# Ordinary ways to write credentials, lists and offsets were refused

**Found by** an independent tester, who typed values as people do.

| form | now |
| --- | --- |
| A credentials file with quotes, `export`, a comment, or AWS's own layout | It is read. Of several profiles only `[default]` counts, since another may belong to another account. Quotes used to become part of the key. |
| A space after a comma, in `--hosts`, `--zones`, `home` and the other lists | It is ignored. |
| An offset such as `+0900` | `Notations.isoTime` adds the colon, for `--at` and every other time. |
| The zones `a` and `A` | `init` refuses them. Counted as two, they could put two copies in one real zone. |

**Tests.** `BucketAccessTest`, `FiveReplicasTest.mistakenOptionsWriteNoCluster`, and `OrderedIndexTest.aPlainDateIsItsStartInUtcAndACompactOneIsRefused`.
