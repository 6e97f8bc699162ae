# `assume-lost` took a node that had just started for silent

**Found by** the check `remade-split-drops-new-events`, once, on an overloaded machine. It starts two nodes and then gives up a third. The command refused, since n2 did not answer. Nothing was lost.

**Cause.** By reading, since the nodes' logs were gone and the check passed when it was next run. Each node was asked only once whether it hears the lost one. A frame is dropped when a dial fails or takes too long, which is likeliest just after a start. The question to the lost node itself was already asked twice for that reason. Release 0.6.0 has the same code.

**Fix.** `PeerQueries.insist` asks again after a silence, and both questions use it.

**Cost.** A refusal for a node that really is silent takes 6 s, not 3 s, and the command allows for that. Nothing changes when all answer.

**Test.** `PeerQueriesTest` loses the question, or the answer.

**A wrong guess.** We first blamed [the new refusal to give up a shard's majority](assume-lost-leaves-shard-down.md). The message was another, and this check gives up one node of three.
