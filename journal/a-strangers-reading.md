# A stranger's reading

The manual should let a newcomer explain how a checkout survives its leader's death, and name the file to change for a task. This is a
record of trying that.

**The reader was a language model, not a person.** It had written none of the core, and of the manual only the section on starting. It had already read
the launcher, the node's start-up code and Tidewell, so it was not a perfect stranger. It read the README and every page but the two of
figures, chose the three tasks itself, and then opened the core to check its answers. It also made the repairs, and nobody new has read them since.

## How a checkout survives its leader's death

The pieces were all there, on four pages, and no page joined them.

| question | where the answer was |
| --- | --- |
| Why can't anyone have seen work that the leader lost? | One sentence of Architecture. |
| Who sends a step again? | Nowhere. Architecture said how a receiver drops repeats, but never mentioned receipts or that the sender repeats. |
| What if the charge was under way? | Actions, which speaks of retries but not of a new leader. |
| Who repeats the client's request? | The end of the HTTP API's section on errors. |
| What does a new leader do first? | Nowhere. The answer is that it does nothing special, which is the heart of the design. |

"A checkout is six commits in a row: its start; reserve and debit, each with the saga's record of the reply; and the charge's outcome"
could be counted to six only by someone who knew the answer. [Architecture](../docs/architecture.md) now draws the six commits, names the classes that
a checkout passes through, and has a row for each moment at which the leader can die.

## Three tasks

| task | best guess from the manual | the answer |
| --- | --- | --- |
| Change how long a 429 tells clients to wait. | The package `leader` or `scheduler`. | `node.api.RetryAfter`, in another module. |
| Add a key to `node.toml`. | Somewhere in `skald-node`. | `node.config.ConfigReader` and `NodeConfig`. |
| Change the order of a saga's undos. | The package `saga`. | `core.saga.SagaMachine`. |

None could be answered with a file. The node's packages were not listed at all. Architecture now lists them, and has a table of where to make common changes.

## Other stumbles

| page | stumble | repair |
| --- | --- | --- |
| Getting started | "From a checkout to a saga" uses "checkout" for a Git clone, in a manual where it otherwise means a purchase. | It says "clone". |
| Promises | The part on clocks was under "When a shard serves", and its table could not be understood without the source. | It has its own section, which states the effect and leaves the method to [the journal](clocks.md). |
| Objects | The rules for handlers that hang were paragraphs in cells, mixed with polling intervals. | Two short sections say what happens and what to set. |
| Sagas | "One journal entry decides it" suggests that the journal holds state, which Concepts denies. | It lists what makes a saga undo. |
| Actions | "Sends them with what new calls leave of one and a half times the normal rate." | It says which calls go first, and what the total stays within. |
| Backup | The rule for repeated purchases began with a secret's half-life. | It begins with how long a repeat is safe. |
| Growing a cluster | Over a third of the page was figures from an earlier release. | They are in [their own entry](growing-measured.md). |
| Verify | The targets were a table whose third column held the reasons, or more targets. | Each scenario has a list. |
| Compatibility | It named `atlas`, which no longer exists. | It names the present method. |
| Concepts | "Settled", "paced", "founders", "store", "snapshot" and "old disk" were used across the manual and not in the glossary. | They are defined. |

## What is left

The code and the manual still give "call" two meanings, and "batch" two. The glossary says so. Replication is hard going, but it is a
safety argument, and says that it assumes Raft.
