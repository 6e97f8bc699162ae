package dev.skald.core.relay;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.Liveness;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Two-hop routes, for a node that has far more peers to write to than its budget allows. The
 * cluster's N nodes stand in a square, and a frame goes along its sender's row and then along its
 * receiver's column, so a node writes to about 2√N peers.
 *
 * <p>A relay is used only under a short lease, which it renews by answering promptly. Without one,
 * and for a peer whose answers are overdue, frames go direct.
 *
 * <p>Use it on the first loop, except where a method says otherwise.
 */
final class Grid {
  /**
   * Routes are taken up once a loop has this many peers waiting. With fewer, one wait is shorter
   * than two.
   */
  static final int LONG_LINE = 48;

  private static final int RENEWAL_TICKS = 160 / Leaders.TICK_MILLIS;

  /** A relay that takes longer to answer is too slow. */
  private static final int ANSWER_TICKS = 80 / Leaders.TICK_MILLIS;

  /** Routes are given up after this long with so few frames that each could have had a write. */
  private static final int CALM_TICKS = 500 / Leaders.TICK_MILLIS;

  private static final long CALM_FRAMES_A_LOOP =
      CALM_TICKS * Leaders.TICK_MILLIS * 1_000_000L / WriteBatcher.NANOS_A_WRITE;

  private static final int BYPASS_TICKS = 10_000 / Leaders.TICK_MILLIS;
  private static final int[] NONE = {};

  /** Sends a probe straight to a node. */
  interface Prober {
    void send(int node, Probe probe, long number);
  }

  /** A relay is always reached directly. */
  record Routes(int[] relays) {
    /** The relay for {@code node}, or {@link Liveness#DIRECT}. */
    int relayTo(int node) {
      return node >= 0 && node < relays.length ? relays[node] : Liveness.DIRECT;
    }
  }

  private final int self;
  private final ClusterMap clusterMap;
  private final Liveness liveness;

  /** The last tick of each relay's lease. */
  private final Map<Integer, Long> leases = new HashMap<>();

  /** The last tick at which each of these peers is kept off the grid, the soonest first. */
  private final SequencedMap<Integer, Long> bypassed = new LinkedHashMap<>();

  private final AtomicLong frames = new AtomicLong();
  private volatile boolean crowded;

  private volatile Routes routes = new Routes(NONE);

  /** The square, row by row. It is empty unless routes are in use. */
  private int[] members = NONE;

  private int width;
  private boolean changed;
  private long ticks;
  private long reviewAt;

  Grid(int self, ClusterMap clusterMap, Liveness liveness) {
    this.self = self;
    this.clusterMap = clusterMap;
    this.liveness = liveness;
  }

  /** Any loop may ask. */
  Routes routes() {
    return routes;
  }

  /** Each loop tells, at each tick, how many frames it has made and how many peers wait. */
  void report(int framesMade, int waitingPeers) {
    frames.addAndGet(framesMade);
    if (waitingPeers >= LONG_LINE) {
      crowded = true;
    }
  }

  /** {@code relay} has granted the lease that was asked for at that tick. */
  void leased(int relay, long askedAt) {
    if (askedAt <= ticks && ticks - askedAt <= ANSWER_TICKS) {
      changed |= leases.put(relay, askedAt + RENEWAL_TICKS + ANSWER_TICKS) == null;
    }
  }

  /** Something is being lost between this node and {@code node}, perhaps beyond a relay. */
  void bypass(int node) {
    changed |= bypassed.putLast(node, ticks + BYPASS_TICKS) == null;
    // One link serves a row or a column. More than that is no relay's fault, and would crowd us.
    while (bypassed.size() > 2 * width) {
      bypassed.pollFirstEntry();
    }
  }

  void tick(int loops, Prober prober) {
    ticks++;
    boolean beginning = crowded && members.length == 0;
    if (beginning || (members.length > 0 && ticks >= reviewAt)) {
      boolean calm = frames.getAndSet(0) < loops * CALM_FRAMES_A_LOOP && !crowded;
      crowded = false;
      reviewAt = ticks + CALM_TICKS;
      members = calm ? NONE : currentMembers();
      width = (int) Math.ceil(Math.sqrt(members.length));
      changed = true;
    }
    for (int column = 0; column < width; column++) {
      if ((beginning || (ticks + column) % RENEWAL_TICKS == 0) && corner(column) != self) {
        prober.send(corner(column), Probe.LEASE_REQUEST, ticks);
      }
    }
    changed |= leases.entrySet().removeIf(l -> l.getValue() < ticks || liveness.isDown(l.getKey()));
    changed |= bypassed.values().removeIf(until -> until < ticks);
    if (changed) {
      changed = false;
      routes = new Routes(members.length == 0 ? NONE : chooseRelays());
    }
  }

  private int[] currentMembers() {
    return clusterMap.nodes().stream()
        .filter(node -> node.state() != NodeSpec.State.REMOVED)
        .mapToInt(NodeSpec::id)
        .toArray();
  }

  /** The node in this one's row and that column. A short last row borrows from the others. */
  private int corner(int column) {
    int own = Math.max(0, Arrays.binarySearch(members, self));
    int place = own - own % width + column;
    int wholeRows = members.length / width;
    return members[place < members.length ? place : own % wholeRows * width + column];
  }

  private int[] chooseRelays() {
    int[] byNode = new int[members[members.length - 1] + 1];
    Arrays.fill(byNode, Liveness.DIRECT);
    for (int column = 0; column < width; column++) {
      int relay = corner(column);
      if (leases.containsKey(relay)) {
        for (int place = column; place < members.length; place += width) {
          int node = members[place];
          byNode[node] = node == relay || bypassed.containsKey(node) ? Liveness.DIRECT : relay;
        }
      }
    }
    return byNode;
  }
}
