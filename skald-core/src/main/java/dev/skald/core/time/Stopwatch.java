package dev.skald.core.time;

import dev.skald.core.port.Loop;
import java.util.Arrays;

/**
 * Bounds the time since a moment by the monotonic clock, which no step of a wall clock disturbs.
 * That clock stands still while its machine sleeps, so a peer must vouch that it has not: the
 * peer's monotonic clock has kept pace with it, and so has one of their two wall clocks.
 */
final class Stopwatch {
  /** Clocks may drift apart, and frames be late, by this much either way. */
  static final long SLACK_MILLIS = 30_000;

  /** There is no telling how long it has been. */
  static final long UNBOUNDED = Long.MAX_VALUE / 2;

  private static final long NEVER = Long.MAX_VALUE;

  /** How far another clock is ahead of our monotonic one, and since when that has been so. */
  private final class Lead {
    long millis;
    long since = NEVER;

    /** Returns how far it has moved. */
    long watch(long lead, long at) {
      long moved = since == NEVER ? 0 : lead - millis;
      if (since == NEVER || Math.abs(moved) > SLACK_MILLIS) {
        millis = lead;
        since = doubtedAt = at;
      }
      return moved;
    }
  }

  private final class Witness {
    final Lead wall = new Lead();
    final Lead monotonic = new Lead();
    long askedAt = Long.MIN_VALUE;

    boolean vouches(long start, long at) {
      return askedAt > Math.max(doubtedAt, at - freshMillis)
          && monotonic.since < start
          && Math.min(wall.since, ownWall.since) < start;
    }
  }

  private final Loop loop;
  private final long freshMillis;
  private final Lead ownWall = new Lead();
  private final Witness[] witnesses;
  private long doubtedAt;

  /** When a peer's two clocks last jumped alike. Another peer may have slept as we did. */
  private long overtakenAt = Long.MIN_VALUE;

  /** A peer vouches for {@code freshMillis} after it was asked. */
  Stopwatch(Loop loop, int peers, long freshMillis) {
    witnesses = new Witness[peers];
    Arrays.setAll(witnesses, peer -> new Witness());
    this.loop = loop;
    this.freshMillis = freshMillis;
  }

  /**
   * Takes the wall and monotonic clocks of the peer in that place, as read after {@code askedAt}.
   */
  void heard(int peer, long reading, int stamp, long askedAt) {
    long at = readOwnClocks();
    Witness witness = witnesses[peer];
    long wallMoved = witness.wall.watch(reading - at, at);
    long monotonicMoved = witness.monotonic.watch(stamp - (int) at, at);
    if (wallMoved > SLACK_MILLIS && Math.abs(wallMoved - monotonicMoved) <= 2 * SLACK_MILLIS) {
      overtakenAt = at;
    }
    witness.askedAt = Math.max(witness.askedAt, askedAt);
  }

  private long readOwnClocks() {
    long at = loop.millis();
    ownWall.watch(loop.wallMillis() - at, at);
    return at;
  }

  /** When a clock last jumped or was first heard, which could be the end of a sleep. */
  long doubtedAt() {
    return doubtedAt;
  }

  /** The most that can have passed since {@link Loop#millis} gave {@code start}. */
  long longestSince(long start) {
    long at = readOwnClocks();
    for (Witness witness : witnesses) {
      if (overtakenAt < start && witness.vouches(start, at)) {
        return at - start + 2 * SLACK_MILLIS;
      }
    }
    return UNBOUNDED;
  }
}
