package dev.skald.core.health;

import dev.skald.core.routing.ShardSpec;

/**
 * One voting replica, as of its loop's last tick.
 *
 * @param sound whether it holds all that it should, and can take more
 * @param led whether it knows its leader, and counts in its group's quorums
 * @param allInSync whether the other two members could go on without it
 * @param pace how its leader finds it, beside the other follower
 */
public record ReplicaHealth(
    ShardSpec group, boolean sound, boolean led, boolean allInSync, Pace pace) {
  /** Only a follower that has caught up can be compared with another. */
  public enum Pace {
    UNKNOWN,
    NORMAL,
    LAGGING
  }

  /** A replica that is being replaced. */
  public static ReplicaHealth absent(ShardSpec group) {
    return new ReplicaHealth(group, false, false, false, Pace.UNKNOWN);
  }
}
