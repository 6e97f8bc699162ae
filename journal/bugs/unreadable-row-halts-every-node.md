# One unreadable row halted every node

Independent testers (models) met it through two other bugs, which stored a call and a parcel that no node could read. The first halted each leader in turn. The second blocked a channel, with only a line in the log.

**Cause.** A row that could not be decoded was a fatal error. That suits a fault of one node, but every replica has the same row.

**Fix.** As little stops as is known to be safe, and `Stoppages` lists it.

| who meets the row | what stops |
| --- | --- |
| The application's code | That turn, which waits as it does for a value of another build. |
| A request that only reads, or whose own object's or saga's row it is | That request, with 500. |
| A message whose receiver's row it is, or that is unreadable itself | Its channel, since order must hold. |
| Any other work in a queue | That queue, for ten minutes at a time. The open batch is dropped, since the work may be half done. |
| A leader, outside its queues | The shard's turns. It goes on replicating, and its nodes stay healthy, so that they can be upgraded. |
| A replica, as it opens or applies an entry | That replica. |

We refused to halt the replica in every case: each would halt in turn, and take its node out of the load balancer. The list is not stored, so it needs no format, and nothing has to clear it.
A log entry of an unknown format still halts the node. In the simulation an unreadable row still fails the test, or containing it would hide bugs.

A count of failures that overflowed could also make a row unreadable. It now stays at its highest value.

**Cost.** Dropping a batch disturbs the shard as a change of leader does.

**Test.** `UnreadableDataTest` and `ChannelTest`.
