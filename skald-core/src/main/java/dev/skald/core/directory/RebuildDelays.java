package dev.skald.core.directory;

import dev.skald.core.context.BatchContext;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The wait for a node's rebuild does not run during an outage, or the first nodes to return would
 * condemn the rest. What is left of each wait is stored, since those often lead the directory next.
 */
final class RebuildDelays {
  /** What is left is stored each time that it has changed by this part of the whole wait. */
  private static final int STEPS = 16;

  private final BatchContext context;
  private final Census census;
  private final Map<Integer, Long> stored = new TreeMap<>();

  /** Tells {@code census} what earlier leaders have stored. */
  RebuildDelays(BatchContext context, Census census) {
    this.context = context;
    this.census = census;
    for (Key key : context.rows.keys(prefix(), Integer.MAX_VALUE)) {
      long millis = new Input(context.rows.require(key, Row.Raw::read).bytes()).varlong();
      stored.put(key.from(prefix().size()).i32(), millis);
    }
    stored.forEach(census::reprieve);
  }

  /** Returns whether an outage has begun or ended, which changes who counts as dead. */
  boolean review(ClusterState state) {
    if (!census.ready()) {
      return false;
    }
    boolean outage = state.massLoss();
    if (outage) {
      List<Integer> silent = state.silentHolders();
      long length =
          silent.stream()
              .map(census::silence)
              .sorted(Comparator.reverseOrder())
              .toList()
              .get(state.lossesBorne());
      for (int node : silent) {
        census.reprieve(node, census.rebuildAfter() - Math.max(0, census.silence(node) - length));
      }
    }
    state.nodes().forEach(node -> store(node.id()));
    return census.setOutage(outage);
  }

  private void store(int node) {
    long left = census.reprieveLeft(node);
    if (left == 0) {
      if (stored.remove(node) != null) {
        context.rows.delete(key(node));
      }
    } else if (Math.abs(left - stored.getOrDefault(node, 0L)) >= census.rebuildAfter() / STEPS) {
      stored.put(node, left);
      context.rows.put(key(node), new Row.Raw(new Output(10).varint(left).toBytes()));
    }
  }

  private static Key key(int node) {
    return Key.of(prefix().i32(node));
  }

  private static Output prefix() {
    return Table.DIRECTORY.key().u8(MetadataStore.REPRIEVE);
  }
}
