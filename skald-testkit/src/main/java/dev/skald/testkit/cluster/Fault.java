package dev.skald.testkit.cluster;

/** What a {@link Nemesis} can do. */
public enum Fault {
  /** Frames are lost, repeated and long delayed. */
  BAD_NETWORK,
  /** Some nodes are cut off from the rest. */
  PARTITION,
  /** Some nodes can send but not hear, or hear but not send, or one link fails. */
  ONE_WAY_PARTITION,
  /** A process freezes. */
  PAUSE,
  /** A process is killed, in the middle of some turns. */
  CRASH,
  /** A process is killed as it saves a checkpoint or moves a snapshot. */
  CRASH_WHILE_SAVING,
  /** A process hands over what it leads, and restarts. */
  GRACEFUL_RESTART,
  /** A machine loses power. */
  POWER_LOSS,
  /** Every machine loses power at once. */
  BLACKOUT,
  /** A node returns with an empty disk. */
  EMPTY_DISK,
  /** A node returns with an earlier copy of its disk, which may be from the same run. */
  OLD_DISK,
  /** A bit flips in a log or a store. */
  FLIPPED_BIT,
  /** A node returns without its log, or without a store. */
  LOST_FILES,
  /** A node returns without a store, and a peer with its disk as it was a moment before. */
  LOST_STORE_AND_OLD_DISK,
  /** Of five, a follower forgets an entry whose commit is still to come, and so may the leader. */
  FORGOTTEN_ACKNOWLEDGEMENT,
  /** A disk fills up for a while, or has no room for snapshots, so that copies don't end. */
  FULL_DISK,
  /** A disk slows down for a while. */
  SLOW_DISK,
  /** A node's reads miss its caches for a while, so that work waits for its rows. */
  COLD_READS,
  /** A node erases its log of all that its stores hold, whatever its peers still lack. */
  LOG_ERASURE,
  /** A clock steps either way, by up to a day. Often its node restarts, or another is killed. */
  CLOCK_STEP,
  /** A machine stands still with both its clocks, often just as one of its peers dies. */
  SUSPENSION,
  /** A node is told that a live peer's connection broke. */
  FALSE_ALARM,
  /** Calls to services are lost, come late, or lose their answers. */
  BAD_SERVICES,
  /** A node is dead for long enough to be left out, and others then restart, with any disk. */
  DEAD_THEN_RESTART,
  /** A process runs for only part of each tenth of a second, for long enough to be found slow. */
  SLOW_HOST,
  /** A shard is ordered to split, for no good reason. */
  SPLIT,
  /** All but one of the directory's nodes are killed. */
  DIRECTORY_DOWN,
  /** Some routers or all of them die, freeze, or lose some of their links. */
  ROUTERS_FAIL,
  /** A node is away for long enough to have its replicas rebuilt elsewhere. */
  LONG_OUTAGE,
  /** A node joins. */
  NEW_NODE,
  /** A router joins, which may be the cluster's first. */
  NEW_ROUTER,
  /** A node is drained, removed, or put back to work. */
  DRAIN,
  /** The cluster is told to keep five copies, or three. */
  RESIZE,
  /** Leaders are given another order of zones to be at home in, or none. */
  NEW_HOME,
  /** A replica is ordered to another node, for no good reason. */
  MOVE,
  /**
   * In a move, all of the next group but one get only small frames, and that one then loses its
   * disk.
   */
  LOPSIDED_MOVE,
  /** All the nodes of a shard are slow under load, for long enough that a guest comes to lead. */
  SLOW_TRIO;

  /** Whether it can change which nodes hold a shard. */
  public boolean reshapes() {
    return compareTo(LONG_OUTAGE) >= 0;
  }

  /** Whether it is only for clusters that have routers, or are to get some. */
  public boolean concernsRouters() {
    return this == ROUTERS_FAIL || this == NEW_ROUTER;
  }

  /** Whether it leaves a node with a wrong clock. */
  public boolean spoilsAClock() {
    return this == CLOCK_STEP || this == SUSPENSION;
  }

  /** Whether the promises hold through it with a single node. */
  boolean survivableAlone() {
    return switch (this) {
      case EMPTY_DISK,
          OLD_DISK,
          FLIPPED_BIT,
          LOST_FILES,
          LOST_STORE_AND_OLD_DISK,
          CLOCK_STEP,
          SUSPENSION,
          DIRECTORY_DOWN,
          ROUTERS_FAIL,
          DEAD_THEN_RESTART ->
          false;
      default -> !reshapes();
    };
  }
}
