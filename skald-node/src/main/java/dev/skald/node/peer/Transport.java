package dev.skald.node.peer;

import static java.util.Objects.requireNonNull;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.model.wire.Format;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.loop.Reactor;
import dev.skald.node.loop.Sockets;
import dev.skald.node.security.Tls;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's connections to its peers. Each joins the loop that dialed it to the loop of the same
 * number on the far node.
 */
public final class Transport {
  /** Totals since the start, but for the connections, which are those that are open. */
  public record Counters(
      LongAdder bytesSent,
      LongAdder writes,
      LongAdder framesDropped,
      LongAdder turnedAway,
      LongAdder connections) {}

  static final int TICK_MILLIS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(Transport.class);

  /** Tells this process from any other that has the node's certificate. It is never 0. */
  final long run = new SecureRandom().nextLong() | 1;

  final NodeConfig config;
  private final Tls.@Nullable Peers tls;
  final FrameSink sink;
  final List<LoopTransport> ports;

  /** The bytes of frames that have been handed to any loop, and that it has yet to take. */
  final AtomicLong backlog = new AtomicLong();

  final Counters counters =
      new Counters(
          new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());

  private final ClusterMap clusterMap;
  private final Map<Integer, Long> lastWarning = new ConcurrentHashMap<>();

  public Transport(
      NodeConfig config,
      ClusterMap clusterMap,
      Tls.@Nullable Peers tls,
      List<Reactor> loops,
      FrameSink sink) {
    this.config = config;
    this.clusterMap = clusterMap;
    this.tls = tls;
    this.sink = sink;
    ports = loops.stream().map(loop -> new LoopTransport(this, loop, loops.size())).toList();
  }

  public LoopTransport port(int loop) {
    return ports.get(loop);
  }

  public Counters counters() {
    return counters;
  }

  /** Starts accepting peers, until the loops stop. */
  public void listen() throws IOException {
    PeerAcceptor doorway = new PeerAcceptor(this);
    Sockets.listen(ports.getFirst().loop, config.peer().listen().resolve(), doorway::accept);
  }

  /** Whether it has an address for the node. The directory's news of a new one takes a moment. */
  boolean knows(int node) {
    return clusterMap.node(node) != null;
  }

  int nodeCount() {
    return Math.max(1, clusterMap.presentNodes());
  }

  /** The oldest format that a peer must know. One that knows less would misread added fields. */
  int oldestFormat() {
    return isConverting() ? Format.newest() : clusterMap.agreement().format();
  }

  boolean isConverting() {
    return clusterMap.isConverting();
  }

  boolean removed(int node) {
    return clusterMap.isRemoved(node);
  }

  /** A node that it {@link #knows}. */
  NodeConfig.Member member(int node) {
    return Objects.requireNonNull(config.member(node, clusterMap));
  }

  void turnAway(Object address, String reason) {
    counters.turnedAway.increment();
    warn(-1, "Turned away a peer connection from " + address + ": " + reason);
  }

  /** Logs one warning in ten seconds about each node, or about strangers (-1). */
  void warn(int node, String message) {
    long now = System.nanoTime();
    Long last = lastWarning.get(node);
    if (last == null || now - last > TimeUnit.SECONDS.toNanos(10)) {
      lastWarning.put(node, now);
      LOG.warn("{}", message.replaceAll("\\p{Cntrl}+", " "));
    }
  }

  void reached(int node) {
    if (lastWarning.remove(node) != null) {
      LOG.info("Reached {}", member(node).name());
    }
  }

  Tls.Peers tls() {
    return requireNonNull(tls, "a lone node has no peers");
  }
}
