package dev.skald.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Tells which nodes to avoid, and takes requests away from one that has fallen silent. A host that
 * loses power closes no connection, and a request may rightly wait a long time for a saga. So a
 * node with open requests that has said nothing for a moment is asked for its health.
 */
final class FailureDetector {
  static final long TICK_MILLIS = 50;

  /** After this much quiet, a node with open requests is probed. */
  private static final long QUIET_MILLIS = 200;

  /** The least time that a node has to answer a probe. */
  private static final long SILENT_MILLIS = 400;

  /** It also has this many times as long as another node took, which allows for a slow network. */
  private static final int TIMES_THE_WITNESS = 4;

  /**
   * A node in use, or one that is passed over, is probed this often even if it answers requests.
   */
  private static final long ROUTINE_MILLIS = 1000;

  /** That interval grows with the cluster, so that a client's routine probes are bounded. */
  private static final long ROUTINE_MILLIS_A_NODE = 10;

  /** Requests that are open at one node. */
  interface Pending {
    /** Gives them up, with an unknown outcome, so that they are repeated elsewhere. */
    void abandon();
  }

  private static final class Node {
    final int index;
    final Set<Pending> pending = ConcurrentHashMap.newKeySet();
    volatile boolean heard;
    volatile boolean used;
    volatile boolean avoided;

    /** It has said that the cluster has routers, and that it is not one. */
    volatile boolean behindRouters;

    // The rest is guarded by the detector's lock.
    boolean probing;
    long quietMillis;
    long sinceProbeMillis;

    /** How long it has had both a probe and nothing to say. */
    long silentMillis;

    /** How long another node took to answer during this silence, or -1 if none has. */
    long witnessMillis = -1;

    Node(int index) {
      this.index = index;
    }
  }

  private final List<Node> nodes;
  private final IntFunction<CompletableFuture<Answer>> askForHealth;
  private final long routineMillis;
  private volatile boolean anyInFront = true;

  FailureDetector(int size, IntFunction<CompletableFuture<Answer>> askForHealth) {
    this.askForHealth = askForHealth;
    nodes = IntStream.range(0, size).mapToObj(Node::new).toList();
    routineMillis = Math.max(ROUTINE_MILLIS, ROUTINE_MILLIS_A_NODE * size);
  }

  /** Whether the node is unreachable, silent, stopping or unhealthy, as far as is known. */
  boolean avoided(int node) {
    return nodes.get(node).avoided;
  }

  /** Whether it is avoided, or would rather leave clients to a router that is not. */
  boolean passedOver(int index) {
    Node node = nodes.get(index);
    return node.avoided || (node.behindRouters && anyInFront);
  }

  /** Avoids the node until it passes a probe. */
  void avoid(int node) {
    nodes.get(node).avoided = true;
    survey();
  }

  private synchronized void survey() {
    anyInFront = nodes.stream().anyMatch(node -> !node.avoided && !node.behindRouters);
  }

  void watch(int node, Pending pending) {
    nodes.get(node).used = true;
    nodes.get(node).pending.add(pending);
  }

  void unwatch(int node, Pending pending) {
    nodes.get(node).pending.remove(pending);
  }

  void heard(int node) {
    nodes.get(node).heard = true;
  }

  /** Time is counted in ticks, so that a client that was paused itself blames nobody. */
  synchronized void tick() {
    if (nodes.size() > 1) { // Or there is nowhere else to go.
      nodes.forEach(this::tick);
    }
  }

  private void tick(Node node) {
    boolean quiet = !node.heard && !node.pending.isEmpty();
    node.heard = false;
    node.quietMillis = quiet ? node.quietMillis + TICK_MILLIS : 0;
    node.silentMillis = quiet && node.probing ? node.silentMillis + TICK_MILLIS : 0;
    node.witnessMillis = node.silentMillis == 0 ? -1 : node.witnessMillis;
    boolean inUse = node.used || passedOver(node.index) || !node.pending.isEmpty();
    node.sinceProbeMillis += inUse ? TICK_MILLIS : 0;
    if (node.quietMillis >= QUIET_MILLIS
        || node.sinceProbeMillis >= (node.avoided ? ROUTINE_MILLIS : routineMillis)) {
      probe(node);
    }
    if (node.witnessMillis < 0) {
      // If no other node answers either, the fault is more likely this client's own.
      if (node.silentMillis >= SILENT_MILLIS / 2) {
        probeAWitness(node);
      }
    } else if (node.silentMillis
        >= Math.max(SILENT_MILLIS, TIMES_THE_WITNESS * node.witnessMillis)) {
      avoid(node.index);
      List.copyOf(node.pending).forEach(Pending::abandon);
    }
  }

  /** Takes the other nodes in turn, one at each tick, since several may have been lost together. */
  private void probeAWitness(Node suspect) {
    int offset = 1 + (int) (suspect.silentMillis / TICK_MILLIS % (nodes.size() - 1));
    probe(nodes.get((suspect.index + offset) % nodes.size()));
  }

  private void probe(Node node) {
    if (!node.probing) {
      node.probing = true;
      node.used = false;
      node.sinceProbeMillis = 0;
      long began = System.nanoTime();
      askForHealth
          .apply(node.index)
          .thenAccept(
              answer ->
                  probed(node, answer, (System.nanoTime() - began) / MILLISECONDS.toNanos(1)));
    }
  }

  private synchronized void probed(Node node, Answer answer, long tookMillis) {
    node.probing = false;
    // Any other error is a proxy's that does not pass the probe on, and says nothing of health.
    node.avoided = answer.worthRetrying();
    if (answer.succeeded()) {
      node.behindRouters = answer.body().path("behindRouters").asBoolean(false);
    }
    survey();
    if (answer.source() != Answer.Source.CLIENT) {
      for (Node other : nodes) {
        if (other.silentMillis > 0 && other.witnessMillis < 0 && other.index != node.index) {
          other.witnessMillis = tookMillis;
        }
      }
    }
  }
}
