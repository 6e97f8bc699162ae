package dev.skald.node.config;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.Relief;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.node.storage.NodeStorage;
import dev.skald.node.storage.rocks.StorageLimits;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node's configuration file, checked, with its defaults filled in and its paths absolute.
 * docs/configuration.md describes each key.
 *
 * @param node this node's place in {@code nodes}
 * @param founders how many of {@code nodes} held the cluster's first {@code shards} shards
 * @param placement where those shards were, as a {@link PlacementText}
 * @param knownNodes how many nodes the cluster has had, at the least
 * @param knownHistory the depth that the cluster's history has reached, at the least
 * @param retainedLog the bytes of log kept for replicas that lag
 * @param eraseWithin how soon deleted data must have left the disk
 * @param directReads whether the stores bypass the page cache
 * @param shardsPerNode shards split until the cluster has this many for each node
 * @param traces null unless spans are exported
 * @param backup null unless the cluster takes backups by itself
 * @param app the application's own settings
 * @param inheritable the top-level keys, as they were written, that a restored cluster gets too
 */
public record NodeConfig(
    String cluster,
    int node,
    List<Member> nodes,
    int founders,
    int knownNodes,
    int knownHistory,
    int shards,
    String placement,
    Path data,
    int loops,
    Memory memory,
    Duration retention,
    Duration handlerTimeout,
    long retainedLog,
    Duration eraseWithin,
    boolean directReads,
    Duration rebuildAfter,
    int shardsPerNode,
    Peer peer,
    Http http,
    @Nullable TraceSettings traces,
    @Nullable BackupSettings backup,
    Map<String, String> app,
    Map<String, String> inheritable) {
  /** A node of the cluster, as this one reaches it. The rest is as in {@link NodeSpec}. */
  public record Member(
      String name,
      Endpoint peer,
      URI http,
      String machine,
      String zone,
      String rack,
      boolean router,
      int home) {}

  /** A certificate chain and its private key, in PEM files. */
  public record Identity(Path certificate, Path key) {}

  /** How this node meets its peers. */
  public record Peer(Endpoint listen, Path authority, Identity identity) {}

  /** How this node meets its clients. */
  public record Http(
      Endpoint listen,
      @Nullable Identity tls,
      Path clientTokens,
      Path adminTokens,
      int maxConnections,
      Duration idleTimeout,
      List<String> origins) {}

  /** How the id of a {@linkplain #restored restored} cluster begins. */
  public static final String RESTORED_PREFIX = "skald-restored-";

  /** The most that {@code shardsPerNode} can be set to. */
  public static final int MAX_SHARDS_PER_NODE = 64;

  /** Throws {@link ConfigException} if the file is missing or wrong. */
  public static NodeConfig load(Path file) {
    return parse(TextFiles.read(file), file);
  }

  /** Whether the cluster was made from a backup. Its id says so, since that outlasts any disk. */
  public boolean restored() {
    return cluster.startsWith(RESTORED_PREFIX);
  }

  /** As {@link #load}, for the node that this process is: its environment overrides the file. */
  public static NodeConfig loadOwn(Path file) {
    return ConfigReader.read(TextFiles.read(file), file, true);
  }

  /** Reads {@code text} as if it were in {@code file}. */
  public static NodeConfig parse(String text, Path file) {
    return ConfigReader.read(text, file, false);
  }

  public String name() {
    return nodes.get(node).name();
  }

  /** How many nodes the cluster may have begun with: the founders, and the routers that follow. */
  public int firstNodes() {
    return founders + (int) nodes.stream().skip(founders).takeWhile(Member::router).count();
  }

  /** Whether this node is a router. */
  public boolean router() {
    return nodes.get(node).router();
  }

  /** A setting of the application that must be there. */
  public String app(String key) {
    String value = app.get(key);
    if (value == null) {
      throw new ConfigException("The configuration needs \"" + key + "\" under [app]");
    }
    return value;
  }

  /** The shards as the cluster was founded. */
  public Topology topology() {
    return PlacementText.read(placement, founders, shards);
  }

  /** What this node knows before it reads its disk or hears from the directory. */
  public ClusterMap clusterMap() {
    List<NodeSpec> known = new ArrayList<>();
    for (Member m : nodes) {
      known.add(
          new NodeSpec(
              known.size(),
              m.name,
              m.peer.toString(),
              m.http.toString(),
              m.machine,
              m.zone,
              m.rack,
              NodeSpec.State.ACTIVE,
              0,
              false,
              m.router,
              m.home,
              Relief.NONE));
    }
    return new ClusterMap(topology(), known);
  }

  /** How this node reaches another: as this file says, or else as the directory does. */
  public @Nullable Member member(int number, ClusterMap clusterMap) {
    if (number < nodes.size()) {
      return nodes.get(number);
    }
    NodeSpec spec = clusterMap.node(number);
    return spec == null
        ? null
        : new Member(
            spec.name(),
            Endpoint.parse(spec.peer()),
            URI.create(spec.http()),
            spec.machine(),
            spec.zone(),
            spec.rack(),
            spec.router(),
            spec.home());
  }

  public StorageLimits storageLimits() {
    return new StorageLimits(
        memory().stores(),
        filesPerStore(),
        retainedLog(),
        retention(),
        eraseWithin(),
        directReads());
  }

  public Growth growth() {
    return new Growth(shardsPerNode, rebuildAfter);
  }

  /**
   * What all nodes and data folders must agree on. The counts and the placement decide where each
   * object is.
   */
  public String clusterIdentity() {
    String placed = placement.isEmpty() ? "" : "-" + Integer.toHexString(placement.hashCode());
    return cluster + "-" + founders + "n-" + shards + "s" + placed;
  }

  /** Each replica may hold three checkpoints' worth of batches, and may have to lead. */
  public Settings settings() {
    int replicas = replicas();
    long checkpoint =
        Math.clamp(memory.batches() / 3 / replicas, Settings.LEAST_CHECKPOINT_BYTES, 64 << 20);
    return new Settings(
        retention,
        (int) checkpoint,
        Settings.DEFAULT.queueWindow(),
        eraseWithin(),
        memory.objects() / replicas,
        replicas,
        memory.budgeted(loops, replicas));
  }

  /** The stores share a part of the open-file limit that clients and calls can't take. */
  public int filesPerStore() {
    return Math.clamp(ConfigReader.openFiles(15) / replicas(), 20, 512);
  }

  /** How many replicas a node is meant to hold, or more if it does, as after a restore. */
  private int replicas() {
    int copies = topology().copies();
    int founded = Math.ceilDiv(copies * shards, founders);
    int meant = founders == 1 ? founded : Math.max(founded, copies * shardsPerNode);
    return Math.max(meant, NodeStorage.storesIn(data));
  }

  /** How many connections the application's calls may have open. */
  public int outboundConnections() {
    return ConfigReader.openFiles(30);
  }

  /** This one-node configuration, serving clients on another port, or on any free one if 0. */
  public NodeConfig withHttpPort(int port) {
    Endpoint listen = new Endpoint(http.listen.host(), port);
    Member self = nodes.get(node);
    URI url = URI.create(self.http().getScheme() + "://" + listen);
    return new NodeConfig(
        cluster,
        node,
        List.of(
            new Member(
                self.name(), self.peer(), url, self.machine(), self.zone(), self.rack(), false, 0)),
        founders,
        knownNodes,
        knownHistory,
        shards,
        placement,
        data,
        loops,
        memory,
        retention,
        handlerTimeout,
        retainedLog,
        eraseWithin,
        directReads,
        rebuildAfter,
        shardsPerNode,
        peer,
        new Http(
            listen,
            http.tls,
            http.clientTokens,
            http.adminTokens,
            http.maxConnections,
            http.idleTimeout,
            http.origins),
        traces,
        backup,
        app,
        inheritable);
  }
}
