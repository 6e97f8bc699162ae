package dev.skald.core.replication;

/** A member's part in its present term, with whatever it knows only in that part. */
sealed interface Role permits Role.Leaderless, FollowerState, LeaderState {
  /** The roles of a member that knows no leader. */
  enum Leaderless implements Role {
    /** It waits for a leader, or for its turn to campaign. */
    UNATTACHED,

    /** It is asking whether it could win the next term, which changes nothing. */
    PRE_CANDIDATE,

    /** It has voted for itself. */
    CANDIDATE
  }

  /** The node that leads, or nobody. */
  default int leader() {
    return Replica.NOBODY;
  }

  default Role become(Role next) {
    boolean allowed =
        switch (next) {
          case Leaderless.UNATTACHED -> true;
          case FollowerState follower -> this == Leaderless.UNATTACHED;
          case Leaderless.PRE_CANDIDATE ->
              this == Leaderless.UNATTACHED || this instanceof FollowerState;
          // A follower skips the trial when its leader hands over to it.
          case Leaderless.CANDIDATE ->
              this == Leaderless.PRE_CANDIDATE || this instanceof FollowerState;
          case LeaderState leader -> this == Leaderless.CANDIDATE;
        };
    return Invariant.transition(this, next, allowed);
  }
}
