# `assume-lost` accepted a node that was only cut off

**Found by** an independent tester. With one link cut, the command was accepted through n1 for a live n3, which n2 and the operator could both reach. n3 alone held ten acknowledged writes, and they were overwritten.

**Cause.** The node that took the request asked n3 once, over its own link, and the others obeyed without looking.

**Fix.** `LostNodes` first has every node ask, twice, and refuses if any gets an answer. Only the nodes that took part in that round are then told. The command also tries the node's own address, for
the case in which the node that takes the request reaches nobody. A node of 0.2.0 does not know the question, and counts as hearing nothing.

**Cost.** The command takes about two seconds longer, and up to two more with `--dir`.

**Tests.** `LostNodesTest`, and `OpsTest.aNodeThatAnswersTheOperatorIsNotAssumedLost`.
