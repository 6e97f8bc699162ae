package dev.skald.core.context;

import dev.skald.core.port.Loop;
import dev.skald.core.routing.ShardSpec;
import java.util.List;

/** The time by a shard's replicas, such that no one clock can make anything happen early. */
public final class ShardClock {
  /** A peer's reading counts for this long. It is longer than a leader lasts without its peers. */
  private static final long FRESH_MILLIS = 1500;

  private static final long AGREEMENT_MILLIS = 250;
  private static final long UNKNOWN = Long.MIN_VALUE;

  private static final class Peer {
    long reading = UNKNOWN;
    long heardAt;
    // Its clock less our monotonic time. Delay only lowers that, so keep the most of two periods.
    long offset = UNKNOWN;
    long earlierOffset = UNKNOWN;
    long periodStart;
  }

  private final Loop loop;
  private final List<Integer> others;
  private final Peer[] peers = {new Peer(), new Peer()};

  public ShardClock(Loop loop, ShardSpec spec, int node) {
    this.loop = loop;
    others = spec.nodes().stream().filter(other -> other != node).toList();
  }

  /** Takes what a peer's clock said when it sent a frame. */
  public void report(int node, long wallMillis) {
    int index = others.indexOf(node);
    // A learner has three others, and never leads.
    if (index < 0 || others.size() > peers.length) {
      return;
    }
    Peer peer = peers[index];
    long at = loop.millis();
    if (peer.reading == UNKNOWN || at - peer.periodStart > FRESH_MILLIS) {
      peer.earlierOffset = peer.offset;
      peer.offset = UNKNOWN;
      peer.periodStart = at;
    }
    peer.offset = Math.max(peer.offset, wallMillis - at);
    peer.reading = wallMillis;
    peer.heardAt = at;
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

  /** The best guess at the time: the median of three clocks if two agree, or else the latest. */
  public long now() {
    long at = loop.millis();
    long own = loop.wallMillis();
    long first = estimate(peers[0], at);
    long second = estimate(peers[1], at);
    boolean allFresh =
        freshReading(peers[0], at) != UNKNOWN && freshReading(peers[1], at) != UNKNOWN;
    if (allFresh) {
      // If no two agree, one is wrong and a reading is stale. Late is then the safe side.
      long middle = median(own, first, second);
      long latest = Math.max(own, Math.max(first, second));
      long earliest = Math.min(own, Math.min(first, second));
      return Math.min(latest - middle, middle - earliest) <= AGREEMENT_MILLIS ? middle : latest;
    }
    boolean firstIsLater =
        second == UNKNOWN || (first != UNKNOWN && peers[0].heardAt > peers[1].heardAt);
    return Math.max(own, firstIsLater ? first : second);
  }

  private static long freshReading(Peer peer, long at) {
    return at - peer.heardAt <= FRESH_MILLIS ? peer.reading : UNKNOWN;
  }

  private static long estimate(Peer peer, long at) {
    return peer.reading == UNKNOWN ? UNKNOWN : at + Math.max(peer.offset, peer.earlierOffset);
  }

  private static long median(long a, long b, long c) {
    return Math.max(Math.min(a, b), Math.min(Math.max(a, b), c));
  }
}
