package dev.skald.core.context;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Loop;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.List;

/**
 * The time by a shard's replicas, such that neither one wrong clock nor any delay can make anything
 * happen early. A peer's reading is a floor under its clock. The round trip that brought it gives a
 * ceiling. Waits start at a ceiling and end at a floor: see journal/clocks.md.
 */
public final class ShardClock {
  /** The room that {@link #writeTo} needs. */
  public static final int BYTES = 18;

  /** A peer's reading counts for this long. It is longer than a leader lasts without its peers. */
  private static final long FRESH_MILLIS = 1500;

  /** How long a tight ceiling is preferred to the looser ones that follow it. */
  private static final long KEEP_MILLIS = 1000;

  /** How long after it was asked for a ceiling counts. */
  private static final long CEILING_MILLIS = KEEP_MILLIS + FRESH_MILLIS;

  /** A stamp is not echoed for longer than this, since monotonic clocks drift apart. */
  private static final long ECHO_MILLIS = 10_000;

  /** A clock that is no further than this from the ceiling counts as right. */
  private static final long TOLERANCE_MILLIS = 10;

  /** What counting in whole milliseconds can take off a round trip. */
  private static final int ROUNDING_MILLIS = 2;

  private static final int NO_STAMP = 0;
  private static final long UNKNOWN = Long.MIN_VALUE;

  private static final class Peer {
    long reading = UNKNOWN;
    long heardAt;
    int stamp = NO_STAMP;
    // The most that its clock can be ahead of our monotonic time, by a reading from after askedAt.
    long mostAhead = UNKNOWN;
    long askedAt = UNKNOWN;
  }

  private final Loop loop;
  private final List<Integer> others;
  private final Peer[] peers = {new Peer(), new Peer()};

  /** This node's place in each peer's list of others. */
  private final int[] places = new int[peers.length];

  private final long startedAt;

  /** Random, so that the echo of an earlier run's stamp means nothing. */
  private final int firstStamp;

  private final Stopwatch stopwatch;

  // The last that now() gave while the clocks agreed, and the monotonic time then.
  private long agreed;
  private long agreedAt = UNKNOWN;

  public ShardClock(Loop loop, ShardSpec spec, int node) {
    this.loop = loop;
    // A learner never leads. Members may differ on the order of the nodes, so they are sorted.
    others =
        spec.nodes().contains(node)
            ? spec.nodes().stream().filter(other -> other != node).sorted().toList()
            : List.of();
    for (int i = 0; i < others.size(); i++) {
      places[i] = node < others.get(others.size() - 1 - i) ? 0 : 1;
    }
    startedAt = loop.millis();
    firstStamp = loop.random().nextInt();
    stopwatch = new Stopwatch(loop, CEILING_MILLIS);
  }

  /** Writes this clock's reading, a stamp, and each peer's last stamp plus the time it was held. */
  public Output writeTo(Output frame) {
    long at = loop.millis();
    frame.varint(loop.wallMillis()).i32(stamp(at));
    for (Peer peer : peers) {
      long held = at - peer.heardAt;
      boolean known = peer.stamp != NO_STAMP && held <= ECHO_MILLIS;
      frame.i32(known ? peer.stamp + (int) held - ROUNDING_MILLIS : NO_STAMP);
    }
    return frame;
  }

  /** Takes what a peer's {@link #writeTo} wrote. */
  public void read(int node, Input frame) {
    long reading = frame.varlong();
    int stamp = frame.i32();
    int firstEcho = frame.i32();
    int secondEcho = frame.i32();
    int index = others.indexOf(node);
    if (index < 0) {
      return;
    }
    Peer peer = peers[index];
    long at = loop.millis();
    peer.reading = reading;
    peer.heardAt = at;
    peer.stamp = stamp;
    int echo = places[index] == 0 ? firstEcho : secondEcho;
    int roundTrip = stamp(at) - echo;
    boolean echoed =
        echo != NO_STAMP && roundTrip >= 0 && roundTrip <= at - startedAt + 2 * ROUNDING_MILLIS;
    stopwatch.heard(index, reading, stamp, echoed ? at - roundTrip : UNKNOWN);
    if (echoed) {
      bound(peer, at - roundTrip);
      if (roundTrip <= FRESH_MILLIS && agreedAt < at - KEEP_MILLIS) {
        noteAgreement(at);
      }
    }
  }

  /** It waits out a doubt, since a ceiling from before a sleep would still seem fresh. */
  private void noteAgreement(long at) {
    long now = now();
    if (at - stopwatch.doubtedAt() > CEILING_MILLIS && agree(passed(), now)) {
      agreed = now;
      agreedAt = at;
    }
  }

  /** Whether a floor and a ceiling are so close that a stopwatch could do no better. */
  static boolean agree(long passed, long now) {
    return now - passed <= Stopwatch.SLACK_MILLIS;
  }

  /** The peer's latest reading was taken after {@code askedAt}. */
  private static void bound(Peer peer, long askedAt) {
    long mostAhead = peer.reading - askedAt;
    boolean steppedOn = peer.reading - peer.heardAt > peer.mostAhead;
    if (steppedOn
        || (askedAt >= peer.askedAt
            && (mostAhead <= peer.mostAhead || askedAt - peer.askedAt > KEEP_MILLIS))) {
      peer.mostAhead = mostAhead;
      peer.askedAt = askedAt;
    }
  }

  private int stamp(long at) {
    return firstStamp + (int) (at - startedAt);
  }

  /** The latest time that a majority of the replicas have reported as passed, or 0. */
  public long passed() {
    if (others.isEmpty()) {
      return loop.wallMillis();
    }
    long at = loop.millis();
    return Math.max(
        0, median(loop.wallMillis(), freshReading(peers[0], at), freshReading(peers[1], at)));
  }

  /** A time that no majority's clocks have passed: the median of three, or one of two. */
  public long now() {
    long at = loop.millis();
    long own = loop.wallMillis();
    Peer newer = peers[0].askedAt > peers[1].askedAt ? peers[0] : peers[1];
    long older = Math.min(peers[0].askedAt, peers[1].askedAt);
    if (newer.askedAt == UNKNOWN) {
      return own;
    }
    long ceiling =
        older >= at - CEILING_MILLIS
            ? median(own, at + peers[0].mostAhead, at + peers[1].mostAhead)
            : ofTwo(own, newer, at);
    return Math.abs(ceiling - own) <= TOLERANCE_MILLIS ? own : ceiling;
  }

  /**
   * The later of two clocks, unless it has gone further since they last agreed than time can have.
   * It is then the wrong one, so the other is right.
   */
  private long ofTwo(long own, Peer peer, long at) {
    long peerCeiling = at + peer.mostAhead;
    if (Math.abs(own - peerCeiling) > Stopwatch.SLACK_MILLIS) {
      long possible = agreed + longestSince(agreedAt);
      if (own > possible && peerCeiling <= possible) {
        return peerCeiling;
      } else if (peer.reading > possible && own <= possible) {
        return own;
      }
    }
    return Math.max(own, peerCeiling);
  }

  /**
   * As {@link #now}, but a fast clock that is one of only two does not count if the clocks have
   * agreed before. It may be a minute late, so delays don't start from it.
   */
  long latest() {
    return Math.min(now(), agreed + longestSince(agreedAt));
  }

  /** As {@link Stopwatch#longestSince}. */
  long longestSince(long start) {
    return stopwatch.longestSince(start);
  }

  private static long freshReading(Peer peer, long at) {
    return at - peer.heardAt <= FRESH_MILLIS ? peer.reading : UNKNOWN;
  }

  private static long median(long a, long b, long c) {
    return Math.max(Math.min(a, b), Math.min(Math.max(a, b), c));
  }
}
