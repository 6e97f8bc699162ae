package dev.skald.core.shard;

import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Input;

/**
 * A leader's word that it would be glad of relief, from which each follower works out whether the
 * shard would be better off with it.
 *
 * @param shardTurns what the shard has run in the last second
 * @param loopTurns the same for all the shards that the leader's loop leads
 * @param standingIn how many hashes the leader's node leads in other nodes' place
 */
record HandOverOffer(Need need, long shardTurns, long loopTurns, long standingIn) {
  /** Sent by position. */
  enum Need {
    NONE,
    NO_ROOM,
    CONGESTED
  }

  static final HandOverOffer NONE = new HandOverOffer(Need.NONE, 0, 0, 0);

  private static final Need[] NEEDS = Need.values();

  /** Turns vary from second to second, and a hand-over must gain more than that. */
  private static final double CLEARLY_FEWER = 0.85;

  /**
   * Whether the follower could carry the shard better than a leader that can't keep up. It must
   * either be left with less than that, or have shown that it is quicker. So a shard that is too
   * much for any loop stays where it is.
   */
  boolean relievedBy(LoopLoad follower) {
    long after = follower.turns() + shardTurns;
    // A congested loop runs as many turns as it can. Batching makes the follower's more than this.
    double followerCould = follower.turns() / Math.max(follower.load().busy(), Double.MIN_NORMAL);
    return need == Need.CONGESTED
        && follower.load().hasRoom()
        && (after < CLEARLY_FEWER * loopTurns
            || Math.max(after, loopTurns) < CLEARLY_FEWER * followerCould);
  }

  /** Whether the shard's move would share an absent node's work out more evenly. */
  boolean evenedBy(LoopLoad follower, long followerStandsIn, int shardHashes) {
    boolean betterOff =
        need == Need.CONGESTED
            ? !follower.load().congested()
            : follower.turns() + shardTurns / 2 <= loopTurns;
    // Shards that are equal may differ by a hash.
    return betterOff && followerStandsIn + shardHashes + shardHashes / 8 < standingIn;
  }

  static HandOverOffer read(Input in) {
    return new HandOverOffer(in.oneOf(NEEDS), in.varlong(), in.varlong(), in.varlong());
  }

  byte[] toFrame(int shard) {
    return Frames.start(Frames.Kind.OFFER, shard, 16)
        .u8(need.ordinal())
        .varint(shardTurns)
        .varint(loopTurns)
        .varint(standingIn)
        .toBytes();
  }
}
