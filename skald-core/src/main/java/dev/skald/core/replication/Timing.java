package dev.skald.core.replication;

/** The times, in milliseconds, that decide how soon a group replaces its leader. */
final class Timing {
  /** Between heartbeats, probes and checks for anything overdue. */
  static final long TICK = 100;

  /** The silence after which a follower stands, and a leader without a majority steps down. */
  static final long LEADER_TIMEOUT = 800;

  /** How long after hearing a leader a follower refuses to help replace it. */
  static final long STICKINESS = 700;

  /** The silence after which a follower stops sending others to its leader. */
  static final long MISSED_BEATS = 250;

  /** How long after last hearing a leader a follower expects to know the next. */
  static final long NEXT_LEADER = 1500;

  /** The silence after which a leader leaves a follower out of the group's quorums. */
  static final long EXCLUSION = 1500;

  /** A member that lacks what was committed this long ago is behind. */
  static final long KEEPING_UP = 1000;

  /** How long a hand-over, or a new leader's first sync, may hold the group up. */
  static final long TRANSFER = 300;

  /** A sync this late bars standing, and makes a leader yield to a quorum that is ahead. */
  static final long SLOW_SYNC = 1000;

  /** A sync this late counts as a failed disk, however the others are doing. */
  static final long STUCK_SYNC = 5000;

  private Timing() {}
}
