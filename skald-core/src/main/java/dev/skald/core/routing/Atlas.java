package dev.skald.core.routing;

import dev.skald.core.deploy.Agreement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest that a node knows of its cluster's nodes and shards. Any thread may use it. */
public final class Atlas {
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Queue<ShardSpec> pledged = new ConcurrentLinkedQueue<>();
  private volatile Topology topology;
  private volatile NavigableMap<Integer, NodeSpec> nodes = Collections.emptyNavigableMap();
  private volatile Agreement agreement = Agreement.INITIAL;

  /** Starts from the shards that the cluster was founded with, and the nodes known so far. */
  public Atlas(Topology founding, List<NodeSpec> known) {
    topology = founding;
    merge(new News(known, List.of()));
  }

  public Topology topology() {
    return topology;
  }

  /** In order of id, removed ones included. */
  public List<NodeSpec> nodes() {
    return List.copyOf(nodes.values());
  }

  public @Nullable NodeSpec node(int id) {
    return nodes.get(id);
  }

  /** Runs {@code listener} after each change, on whichever thread made it. */
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** Takes in shards that their own logs have committed to. */
  public void learn(ShardSpec... shards) {
    learn(new News(List.of(), List.of(shards)));
  }

  /** Asks for {@code shard} to be learned, but only once the node's saved map has it. */
  public void pledge(ShardSpec shard) {
    pledged.add(shard);
    listeners.forEach(Runnable::run);
  }

  /** Hands what has been pledged to whoever saves the map. */
  public List<ShardSpec> takePledged() {
    return Stream.generate(pledged::poll).takeWhile(Objects::nonNull).toList();
  }

  /** Keeps whatever is later than what it had. */
  public void learn(News news) {
    if (merge(news)) {
      listeners.forEach(Runnable::run);
    }
  }

  /** Which formats and which of the application's code the cluster may use. */
  public Agreement agreement() {
    return agreement;
  }

  /** Keeps it if it is later. Throws IllegalStateException if this node is too old for it. */
  public void learn(Agreement offered) {
    offered.requireSupported();
    synchronized (this) {
      if (offered.revision() <= agreement.revision()) {
        return;
      }
      agreement = offered;
    }
    listeners.forEach(Runnable::run);
  }

  /** The shard that holds {@code hash}, and how to reach its replicas. */
  public News about(int hash) {
    ShardSpec shard = topology.shardOf(hash);
    List<NodeSpec> holders =
        shard.nodes().stream().map(nodes::get).filter(Objects::nonNull).toList();
    return new News(holders, List.of(shard));
  }

  private synchronized boolean merge(News news) {
    List<NodeSpec> later = new ArrayList<>();
    for (NodeSpec node : news.nodes()) {
      NodeSpec known = nodes.get(node.id());
      if (known == null || known.revision() < node.revision()) {
        later.add(node);
      }
    }
    if (!later.isEmpty()) {
      NavigableMap<Integer, NodeSpec> next = new TreeMap<>(nodes);
      later.forEach(node -> next.put(node.id(), node));
      nodes = next;
    }
    Topology before = topology;
    Topology after = before.with(news.shards());
    topology = after;
    return !later.isEmpty() || !after.equals(before);
  }
}
