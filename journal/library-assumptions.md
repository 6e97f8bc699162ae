# What we assume of libraries and the file system

Tests show that a library behaves as we expect on the paths that they take. This is a reading of the other paths: each
assumption in our code, set against the library's source. The second half does the same for the manual's caveats.

Almost every assumption about the normal path held. The mismatches were in what happens after a failure, and had one of
two shapes: a failure that nobody hears of, or a failure taken for something worse.

| Library | What was read |
|---|---|
| MicroRaft 0.9, lz4-java 1.14.1 | Their sources jars |
| RocksDB 11.8.1 | The C++ at tag `v11.8.1`, and the sources jar |
| Netty 4.2.21 | The sources jars of `transport` and `codec-http`. For epoll, the source of 4.2.7 and the calls in 4.2.21's bytecode. The TLS and HTTP/2 sources were not read |
| The JDK's HTTP client | Temurin 25's `src.zip` |
| The file system | Nothing: those rows argue from POSIX and Linux's known behaviour. No real power cut was tried |

## MicroRaft

| We assume | Source | Found |
|---|---|---|
| A failure while handling a message reaches the caller | `RaftNodeStatusAwareTask.run`, `RaftLog.appendEntries` | **No.** Only an `Exception` from the store is fatal. Any `Error`, and its own exceptions, are logged, and we read the missing reply as a refusal while our log and its log differed. `Tasks` now goes past that catch, and both halt the node (`ConsensusTest`) |
| A new leader's log ends in an entry of its term | `RaftNodeImpl.toLeader` | It takes the role first, and a failed append is swallowed as above. Now checked; no test reaches it |
| A `NopRaftStore` makes the leader count its whole log as flushed | `initTasks`, `findQuorumMatchIndex` | Yes, which is why we pass on only acknowledgements that the leader has synced too |
| With flow-control number -1 it sends one empty append and no more | `FollowerState.responseReceived`, `sendAppendEntriesRequest` | Yes |
| An append from below the commit index is answered with that index; one that overfills its ring is cut, and the reply says so | `AppendEntriesRequestHandler` | Yes; `Feed` handles both |
| Stepping down in the same term keeps the vote; a vote is stored before it is granted | `RaftTermState.switchTo`, `RaftState.grantVote` | Yes |
| Acknowledgements of other terms don't count, and only an entry of this term commits by counting | `AppendEntriesSuccessResponseHandler`, `tryAdvanceCommitIndex` | Yes |
| Its record of a follower that lost its disk can't commit anything | The same | Yes: each acknowledgement that we pass on commits at once |
| Compaction soon after a restart is harmless | `truncateLogEntriesUntil` | It claims up to 409 entries that it lacks. All are below the commit index, where nothing that we use reads |
| A new node is loyal to no leader | `isLeaderHeartbeatTimeoutElapsed` | Yes, given where `FastClock` starts |

## RocksDB

| We assume | Source | Found |
|---|---|---|
| "No such file" means that the store is damaged | `SstFileWriter`, `ExternalSstFileIngestionJob::Prepare`, `CheckpointImpl` | **No.** It is said of temporary files too. Deleting `scratch/` under a running node made every store count as damaged, which clears its log; on three nodes that would lose everything. Now the store is opened again, and only that can prove a file missing (`RocksStoreTest.losing…`, `aTableThatGoesMissing…`) |
| A store that opens is as new as we left it | Recovery accepts a manifest that is cut short; a missing folder is made afresh | **Not for an only copy.** With peers, an old store is an old disk. Alone, the node dropped the log that no longer joined on, and served the old rows. It now refuses, as it does when the log is old or gone (`RestartTest.theOnlyCopy…`, `NodeStorageTest`) |
| Damage is found in time | Checksums are checked on reading only | **Not in cold rows.** `Scrubber` now reads every table (`RocksStoreTest.scrubbing…`) |
| Ingestion is atomic, and durable when it returns | `Prepare`, `CommitFileIngestionHandles` | Yes: it syncs the file, the folder and the manifest |
| A failed ingestion can be tried again | `ExternalSstFileIngestionJob::Cleanup`, `VersionSet::Close` | We expected not: if the manifest's sync fails, it deletes the table that the record names. Failing that sync with EIO and with ENOSPC lost nothing, because closing writes a new manifest. A crash before that close left a damaged store. A mark now says where the manifest ended, and the next opening cuts the failed record (`RocksStoreTest.aCheckpointWhoseManifest…`). With EIO injected by `strace` and a halt straight after, the store was damaged without the mark and opened with it. RocksDB's own best-efforts recovery would also hide a table that was really lost, and roll the journal back alone |
| A checkpoint is a whole, synced database, whose tables never change | `CreateCheckpointImpl`; `write_global_seqno` is off | Yes, so the halves of a split can share hard links |
| `deleteFilesInRanges` deletes only files that lie wholly inside | `DBImpl::DeleteFilesInRanges` | Yes. It skips level 0 and files that are being compacted. Purging makes journal files overlap, so they are merged down, and expiry keeps its notes until they have been |
| `listColumnFamilies` throws if it fails | `rocksjni.cc` | **No.** Java gets an empty list. A read-only database then opens without its windows, and would forget every key. An empty list now fails the opening |
| `multiGet` reports a row that can't be read | `MultiGetJNIValues::byteArrays` | **No:** it gives null, as for an absent row. It is used only to read ahead, and its null proves nothing |
| A dropped family's files go with it | `~ColumnFamilyHandleImpl` | Only when its handle is closed, which now follows the last read that may use it |
| Creating a family either succeeds or changes nothing | `WrapUpCreateColumnFamilies` | **No.** It can fail at the options file, after the manifest has the family. The store is opened again after any failure, and finds it |
| A manual compaction can be cancelled at once | `RunManualCompaction`, `CancelAllBackgroundWork` | **No.** One that is queued behind other stores' work is waited for. Ours use `compactFiles`, which is never queued |
| `compactFiles` fails only for a fault | `SanitizeAndConvertCompactionInputFiles` | **No.** It is aborted if a compaction has one of the files, and says "does not exist" if one has just had it. Both are tried again, and neither counts as a missing file |
| `CompactionOptions` chooses the compression | `DBImpl::CompactFiles` | Deprecated, with a warning at each use. Removed: the family's setting applies |

## Netty, and the JDK's client

| We assume | Source | Found |
|---|---|---|
| A wake-up can't be lost between `canBlock` and the wait | `EpollIoHandler.run` and `wakeup` | Yes: it asks again after announcing the wait. `NioIoHandler` wakes its selector again |
| The handler follows a replaced thread | `wakeup` | Yes: it asks the executor each time |
| `IoHandler.run` passes failures on | `run` | Only errors. It logs an exception and sleeps for a second. The core is entered through `Reactor.guarded` or a task, so its failures still halt |
| A body that is cut short never looks complete | `HttpObjectDecoder.decodeLast` | Yes, for requests and for answers with a length or chunks. An answer that ends only by closing can't be checked |
| 1xx, 204 and 304 have no body | `isContentAlwaysEmpty` | Yes |
| The JDK does not repeat a POST or PUT by itself | `MultiExchange.canRetryRequest` | Yes, unless the application sets `jdk.httpclient.enableAllMethodRetry`. A refused second connection could then be reported as having had no effect |
| `SSLHandshakeException` means that nothing was sent | `SSLTube.checkForHandshake` | **Not proved.** It names any break while the engine has something to exchange, without asking whether the first handshake was over. We did not reproduce a wrong answer. Only our own refusal of the certificate now counts as no effect (`TransportTest`) |
| The token goes only to the nodes named | `HttpClientImpl` | **No:** it uses the JVM's proxy. It now does so only if every URL is `https`. No test |

## LZ4

The safe decompressor checks its bounds, and we check the length that it returns. A block has no checksum: the log's and
TLS's cover it. `Native.load` leaves a copy of its library in the temporary folder after a crash, and a later start
deletes old ones. No mismatch.

## The file system and threads

| We assume | Found |
|---|---|
| A rename is durable once the folder is synced | We synced only the new name's folder. Now both. Also each new folder's parent, the set-up's secrets and certificates, and `log/` and `stores/` at each start, in case the last process died before its sync |
| A failed sync may drop the data | The log, the map and checkpoints all write again first. Without direct I/O, a restart after a failed sync read the frame from the cache, and took it as synced. Recovery now writes its last frame again there (`SharedLogTest.whatARestartReads…`). Earlier frames need nothing, as each was durable before the next was written |
| A torn write harms only its own frame | Yes: frames start on 4 KiB blocks, one at a time |
| A recycled segment's old frames can't pass for new | Yes: the new salt is synced before the rename |
| Zeroing first is only for speed | Yes: `fdatasync` also saves a file's new length |
| Listing a folder throws `IOException` | **No:** part-way through it throws `UncheckedIOException`. Now unwrapped |
| A storage thread's task ends or reports trouble | **No.** An unchecked failure, such as running out of direct memory, ended the task, and commits or checkpoints would wait for ever. It now halts the node (`NodeStorageTest.anError…`) |

## Defaults

Each of these had a note or a warning, or nothing, where it needed another default.

| It was | It is |
|---|---|
| Data and logs were readable by every user | The node's folders are private |
| Deleting a leaked token did nothing if the file was left empty or wrong | It is revoked at the second reading. The price: a missing or unreadable file locks everyone out of that node |
| A migration read zero for a field added since the object's last write | It takes the old initial state in place of the old class |
| An action that forgot its key sent its repeats with none | The request gets the call's key, and a second in one attempt is refused. At first each key ended in a hash of its request, so that several could be sent. A body with a time in it then had a new key at each try, and could charge twice. Numbering them would fail when their order varies |
| The client sent its token over plain HTTP to any host | Off loopback, that must be asked for |
| With `--tls-by-proxy`, the `skald` command sent the admin token to the nodes in the clear | It needs `--plain-http` |
| `retention = "6M"` was six minutes | Refused |
| `data = …` at the end of the file landed in `[app]`, and was ignored | Refused |
| An undo that came after its object's deletion ran on the initial state | [The deletion waits](deleting.md) |
| A secret that all could read got a warning, because some container platforms mount secrets that way. An HTTPS key of its own, the authority's key and `cluster.json` got none | Refused, unless a folder above keeps others out. Those platforms have a setting for the mode |

We also saved `node.toml`, token files, a certificate and `cluster.json` in 79 ways that editors and people do. None was
misread. Each of the 13 that were refused was empty or not valid, and got a message that gave the line, the key or the cause.
