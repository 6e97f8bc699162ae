# Large batches outgrew their budget

An independent tester (a model) found it on real processes. A saga's 256 children each sent four steps of 1 MB, and a node of 768 MiB halted.

**Cause.** A heap dump had 208 MiB of slabs, whose budget was 96. A replica counted the bytes in its active generation, and not the one being saved, the index, or the slabs' unused room, which came 4 MiB at a time.

**Fix.** Both generations are charged to [the node's budget](../memory-budgets.md) at their size in the heap. A replica with no room runs no turns, and saves early. A slab is at most half a checkpoint.

**Cost.** A node that is short of memory writes more and smaller files.

**Test.** `SmallHeapTest`.
