package dev.skald.core.directory;

import dev.skald.core.cluster.MapUpdate;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.context.Context;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The directory's rows: one for each node, and one for each shard that has changed since the
 * cluster was founded. Each carries the version at which it was written, which gives deltas.
 */
final class MetadataStore {
  private static final int NODE = 0;
  private static final int SHARD = 1;

  // The table's later rows are those of Silences, Weights, Intent, Sinks and Redundancy.
  static final int SILENCE = 2;
  static final int WEIGHTS = 3;
  static final int INTENT = 4;
  static final int SINK = 5;
  static final int COPIES = 8;
  static final int REPRIEVE = 12;
  static final int PROBATION = 13;

  private record Line(long version, MapUpdate update) implements Row {
    static Line read(Input in) {
      return new Line(in.varlong(), MapUpdate.read(in));
    }

    @Override
    public void writeTo(Output out) {
      update.writeTo(out.varint(version));
    }
  }

  private final Context context;

  // These run ahead of the commit.
  private final Map<Integer, NodeSpec> nodes = new TreeMap<>();
  private final Map<Integer, Integer> epochs = new HashMap<>();
  private long version;

  // Only what has committed is told to anyone.
  private final NavigableMap<Long, MapUpdate> published = new TreeMap<>();
  private final Map<Key, Long> publishedAt = new HashMap<>();

  MetadataStore(Context context) {
    this.context = context;
    Key end = Key.of(Table.DIRECTORY.key().u8(SILENCE));
    for (Key key : context.rows.keys(Key.of(Table.DIRECTORY.key()), end, Integer.MAX_VALUE)) {
      Line line = context.rows.require(key, Line::read);
      note(line);
      publish(key, line);
    }
    context.env.clusterMap().learn(since(0));
  }

  /** In order of id, removed ones included. */
  Collection<NodeSpec> nodes() {
    return nodes.values();
  }

  @Nullable NodeSpec node(int id) {
    return nodes.get(id);
  }

  void put(NodeSpec node) {
    write(NODE, node.id(), new MapUpdate(List.of(node), List.of()));
  }

  /**
   * Takes over the changes to nodes that the map has and these rows lack, as after the directory
   * has lost commits. It leaves no gap among the ids.
   */
  void recoverNodes() {
    for (NodeSpec known : context.env.clusterMap().nodes()) {
      NodeSpec listed = nodes.get(known.id());
      if (known.id() <= nodes.size()
          && known.revision() > (listed == null ? 0 : listed.revision())) {
        put(known);
      }
    }
  }

  /** Records the shard, if this is later than what is recorded. */
  void offer(ShardSpec shard) {
    if (shard.epoch() > epochs.getOrDefault(shard.id(), 0)) {
      write(SHARD, shard.id(), new MapUpdate(List.of(), List.of(shard)));
    }
  }

  long publishedVersion() {
    return published.isEmpty() ? 0 : published.lastKey();
  }

  /** All that has committed after version {@code seen}. */
  MapUpdate since(long seen) {
    MapUpdate all = new MapUpdate(new ArrayList<>(), new ArrayList<>());
    for (MapUpdate update : published.tailMap(seen, false).values()) {
      all.nodes().addAll(update.nodes());
      all.shards().addAll(update.shards());
    }
    return all;
  }

  private void write(int kind, int id, MapUpdate update) {
    Key key = Key.of(Table.DIRECTORY.key().u8(kind).i32(id));
    Line line = new Line(version + 1, update);
    note(line);
    context.rows.put(key, line);
    context.afterCommit(
        () -> {
          publish(key, line);
          context.env.clusterMap().learn(update);
        });
  }

  private void note(Line line) {
    version = Math.max(version, line.version());
    line.update().nodes().forEach(node -> nodes.put(node.id(), node));
    line.update().shards().forEach(shard -> epochs.put(shard.id(), shard.epoch()));
  }

  private void publish(Key key, Line line) {
    Long replaced = publishedAt.put(key, line.version());
    if (replaced != null) {
      published.remove(replaced);
    }
    published.put(line.version(), line.update());
  }
}
