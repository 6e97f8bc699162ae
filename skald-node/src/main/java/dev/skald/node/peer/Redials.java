package dev.skald.node.peer;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Spaces one link's dials while they fail. Every node may be dialing the same absent peer, which
 * could never get through their handshakes once it came. So the longest wait grows with the
 * cluster, and a small one has none. Times are in ticks.
 */
final class Redials {
  private static final int NODES_A_TICK = 10;
  private static final int LONGEST_WAIT = 50;

  private int limit = 1;
  private int left;

  boolean due() {
    return left == 0;
  }

  /** Another dial has begun, or has failed, in a cluster of that size. */
  void putOff(int nodes) {
    limit = Math.min(2 * limit, Math.clamp(nodes / NODES_A_TICK, 1, LONGEST_WAIT));
    left = ThreadLocalRandom.current().nextInt(Math.ceilDiv(limit, 2), limit + 1);
  }

  /** The peer has shown that it is there. */
  void reset() {
    limit = 1;
    left = 0;
  }

  void tick() {
    left = Math.max(0, left - 1);
  }
}
