# The repeat of a lost parent was undone while its children stood

**Found** by us, from an independent tester's lead. After `assume-lost`, a client repeated a tree that had completed, and was told `compensated`.

**Cause.** A shard learned of its lost sagas only from the steps that other shards' objects had applied. This parent had reached them only through its children. Its repeat began, and was refused because their ids were in use.

**Fix.** The same search of the journal also reports each child's start. So the parent is listed, and its repeat is held. That entry of the journal does not name its owner, so the children are left to list themselves.

**Cost.** None that we know of. Once it is dismissed, the repeat is still undone if any child's id is in use.

**Test.** `TornSagaTest.aLostParentIsHeldThoughOnlyItsChildrenReachedOtherShards`.
