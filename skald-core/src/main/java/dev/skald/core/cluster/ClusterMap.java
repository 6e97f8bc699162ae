package dev.skald.core.cluster;

import dev.skald.model.deploy.Agreement;
import dev.skald.model.deploy.Placements;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest that a node knows of its cluster's nodes and shards. Any thread may use it. */
public final class ClusterMap {
  /** A cluster of more nodes than this needs routers. */
  public static final int MOST_NODES_DIRECT = 64;

  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Queue<ShardSpec> unsaved = new ConcurrentLinkedQueue<>();
  private final Topology founding;
  private volatile Topology topology;
  private volatile NavigableMap<Integer, NodeSpec> nodes = Collections.emptyNavigableMap();

  /** The first of those again, since every frame looks its sender up. */
  private volatile @Nullable NodeSpec[] byId = {};

  private volatile List<Integer> routers = List.of();
  private volatile int presentNodes;
  private volatile History history = History.FIRST;
  private volatile Placements placements = Agreement.INITIAL.placements();
  private volatile Agreement agreement = Agreement.INITIAL;
  private volatile boolean converting;
  private volatile boolean needsConfirming;
  private volatile @Nullable Moment confirmedAt;

  /** Starts from the shards that the cluster was founded with, and the nodes known so far. */
  public ClusterMap(Topology founding, List<NodeSpec> known) {
    this.founding = founding;
    topology = founding;
    merge(new MapUpdate(known, List.of()));
  }

  public Topology topology() {
    return topology;
  }

  /** The shards that the cluster was founded with. */
  public Topology founding() {
    return founding;
  }

  /** The history that this node's data belongs to. */
  public History history() {
    return history;
  }

  /** Takes in the history that the node's disk now has. */
  public void enter(History saved) {
    history = saved;
  }

  public boolean isRemoved(int node) {
    NodeSpec spec = node(node);
    return spec != null && spec.state() == NodeSpec.State.REMOVED;
  }

  /** Whether the node has that role, in whatever state. */
  public boolean isRouter(int node) {
    NodeSpec spec = node(node);
    return spec != null && spec.router();
  }

  /**
   * The ids of the active routers, in order. It is the same object until it changes. A router is
   * listed only where every node reads format 6, even if the agreement has yet to say so.
   */
  public List<Integer> routers() {
    return routers;
  }

  /** In order of id, removed ones included. */
  public List<NodeSpec> nodes() {
    return List.copyOf(nodes.values());
  }

  /** How many the cluster has ever listed. */
  public int nodeCount() {
    return nodes.size();
  }

  /** How many of those have not been removed. */
  public int presentNodes() {
    return presentNodes;
  }

  public @Nullable NodeSpec node(int id) {
    @Nullable NodeSpec[] known = byId;
    return id >= 0 && id < known.length ? known[id] : nodes.get(id);
  }

  /** Empty if the node has none, or is not known. */
  public String zoneOf(int id) {
    NodeSpec node = node(id);
    return node == null ? "" : node.zone();
  }

  /** Runs {@code listener} after each change, on whichever thread made it. */
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Takes in shards that their own logs have committed to. */
  public void learn(ShardSpec... shards) {
    learn(new MapUpdate(List.of(), List.of(shards)));
  }

  /** Asks for {@code shard} to be learned, but only once the node's saved map has it. */
  public void learnOnceSaved(ShardSpec shard) {
    unsaved.add(shard);
    listeners.forEach(Runnable::run);
  }

  /** Hands over the shards that are to be learned once they are saved. */
  public List<ShardSpec> takeUnsaved() {
    return Stream.generate(unsaved::poll).takeWhile(Objects::nonNull).toList();
  }

  /** Keeps whatever is later than what it had. */
  public void learn(MapUpdate update) {
    if (merge(update)) {
      listeners.forEach(Runnable::run);
    }
  }

  /** Which formats and which of the application's code the cluster may use. */
  public Agreement agreement() {
    return agreement;
  }

  /** Says how this node's build places keys, before any agreement is learned. */
  public void placeAs(Placements build) {
    placements = build;
  }

  /** Throws IllegalStateException if this node's build can't keep to it. */
  public void requireSupported(Agreement offered) {
    offered.requireSupported();
    offered.placements().requireKeptBy(placements);
  }

  /** Keeps it if it is later, and {@linkplain #requireSupported supported}. */
  public void learn(Agreement offered) {
    requireSupported(offered);
    synchronized (this) {
      if (offered.revision() <= agreement.revision()) {
        return;
      }
      agreement = offered;
      converting = false;
    }
    listeners.forEach(Runnable::run);
  }

  /** Says that the present agreement was saved in a format that this release no longer writes. */
  public void beginConversion() {
    converting = true;
  }

  /**
   * Whether the directory has yet to replace such an agreement. Nodes of earlier releases may still
   * be writing that format, so this node runs only beside its own release meanwhile.
   */
  public boolean isConverting() {
    return converting;
  }

  /** From now on the agreement may change without this node, as it is not alone. */
  public void requireConfirmation() {
    needsConfirming = true;
  }

  /** Other nodes have shown that there is no later agreement. */
  public void confirmAgreement(Moment now) {
    confirmedAt = now;
  }

  /** False if this node may have missed an agreement, such as one that raised the retention. */
  public boolean agreementIsCurrent(Moment now) {
    Moment confirmed = confirmedAt;
    return !needsConfirming || (confirmed != null && confirmed.isRecentAt(now));
  }

  /** The shard that holds {@code hash}, and how to reach its replicas. */
  public MapUpdate about(int hash) {
    ShardSpec shard = topology.shardOf(hash);
    List<NodeSpec> holders =
        shard.nodes().stream().map(nodes::get).filter(Objects::nonNull).toList();
    return new MapUpdate(holders, List.of(shard));
  }

  /** What a node with no map needs in order to answer {@code node}, and to find the directory. */
  public MapUpdate introducing(int node) {
    MapUpdate directory = about(0);
    return new MapUpdate(
        Stream.concat(Stream.ofNullable(nodes.get(node)), directory.nodes().stream())
            .distinct()
            .toList(),
        directory.shards());
  }

  /** The same with every router, for a node that may be waiting for routers which have gone. */
  public MapUpdate introducingWithRouters(int node) {
    MapUpdate plain = introducing(node);
    Stream<NodeSpec> allRouters = nodes.values().stream().filter(NodeSpec::router);
    return new MapUpdate(
        Stream.concat(plain.nodes().stream(), allRouters).distinct().toList(), plain.shards());
  }

  private synchronized boolean merge(MapUpdate update) {
    List<NodeSpec> later = new ArrayList<>();
    for (NodeSpec node : update.nodes()) {
      NodeSpec known = nodes.get(node.id());
      if (known == null || known.revision() < node.revision()) {
        later.add(node);
      }
    }
    if (!later.isEmpty()) {
      NavigableMap<Integer, NodeSpec> next = new TreeMap<>(nodes);
      later.forEach(node -> next.put(node.id(), node));
      nodes = next;
      byId = IntStream.range(0, next.size()).mapToObj(next::get).toArray(NodeSpec[]::new);
      List<Integer> active =
          next.values().stream()
              .filter(node -> node.router() && node.state() == NodeSpec.State.ACTIVE)
              .map(NodeSpec::id)
              .toList();
      presentNodes =
          (int) next.values().stream().filter(n -> n.state() != NodeSpec.State.REMOVED).count();
      routers = active.equals(routers) ? routers : active;
    }
    Topology before = topology;
    Topology after = before.with(update.shards());
    topology = after;
    return !later.isEmpty() || !after.equals(before);
  }
}
