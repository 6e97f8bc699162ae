# An audit blamed the cluster for reads that it sent to a dead node

**Found by** us, [on separate machines](../scale-on-separate-machines.md): "the cluster never answered 1 reads".

**Cause.** Each round sent a read to one node at random, and an audit that is past its patience gives up after six rounds. With one node of twelve dead, one read in three million goes to that node six times. That run's records are gone, so we can't prove that this was its cause.

**Fix.** A read that gets no answer goes to each other node in turn, within its round. Any answer counts as before, so a refusal still does.

**Test.** `ReaderTest.aDeadNodeCostsNoRead`.
