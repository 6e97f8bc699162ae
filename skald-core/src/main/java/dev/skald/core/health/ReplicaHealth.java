package dev.skald.core.health;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.replication.Lag;
import org.jspecify.annotations.Nullable;

/**
 * One voting replica, as of its loop's last tick.
 *
 * @param sound whether it holds all that it should, and can take more
 * @param ended whether its group has committed its last batch, to make way for another
 * @param led whether it knows its leader, and counts in its group's quorums
 * @param level whether it keeps up with what its leader commits
 * @param allInSync whether the other two members could go on without it
 * @param lag how its leader finds it, or null unless it is a follower that has caught up
 */
public record ReplicaHealth(
    ShardSpec group,
    boolean sound,
    boolean ended,
    boolean led,
    boolean level,
    boolean allInSync,
    @Nullable Lag lag) {

  /** A replica that is being replaced. */
  public static ReplicaHealth absent(ShardSpec group) {
    return new ReplicaHealth(group, false, false, false, false, false, null);
  }
}
