# A copy's folders could come from different stops

**Found by** our own review of 0.4.0.

**How it showed.** `restore --from-copy` took one shard from an earlier stop than another, and so lost acknowledged writes, if the two had exchanged no message in between.

**Cause.** No folder recorded that another's node had run again.

**Fix.** Two stops have a start between them. Each node counts its starts in the file `starts`, and exchanges that count once with each of the directory's nodes. A folder counts towards no shard's majority if another has heard of a later start of its node.
No node acts on the file, so the model of start-up is unchanged. 0.4.0 ignores the file and the question.

**What we set aside.** A stamp from `skald down` misses killed nodes and separate machines. Comparing times refuses a sound copy in which one trio had long been down.

**What can't be detected.** Folders that hold no such record: those of 0.4.0, or of nodes that never reached the directory's in between. The same bytes result if the older folders' nodes simply stayed down, and that copy is sound. `UnnoticedOldDisksTest` keeps this case.

**Cost.** For each start, a small synced file and three questions. A node that is down is asked again every second or two.

**Test.** `CopiesTest`, with one folder of a later stop.
