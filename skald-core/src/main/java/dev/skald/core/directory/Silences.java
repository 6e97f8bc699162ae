package dev.skald.core.directory;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.context.BatchContext;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Stores how long each missing node has been silent, so that the wait for its rebuild outlasts a
 * restart of all the others. It counts no time in which the directory was down.
 */
final class Silences {
  /** A silence is stored each time that it has grown by this part of the wait, and at its end. */
  private static final int STEPS = 16;

  private final BatchContext context;
  private final Census census;
  private final Map<Integer, Long> stored = new HashMap<>();

  /** Tells {@code census} what earlier leaders have stored. */
  Silences(BatchContext context, Census census) {
    this.context = context;
    this.census = census;
    for (Key key : context.rows.keys(prefix(), Integer.MAX_VALUE)) {
      long millis = new Input(context.rows.require(key, Row.Raw::read).bytes()).varlong();
      stored.put(key.from(prefix().size()).i32(), millis);
    }
    stored.forEach(census::wasSilent);
  }

  void record(Collection<NodeSpec> nodes) {
    long wait = census.rebuildAfter();
    long step = wait / STEPS;
    for (NodeSpec node : nodes) {
      long silence = node.state() == NodeSpec.State.REMOVED ? 0 : census.silence(node.id());
      long counted = Math.min(silence, wait);
      long change = Math.abs(counted - stored.getOrDefault(node.id(), 0L));
      if (silence < Census.SILENCE_MILLIS) {
        if (stored.remove(node.id()) != null) {
          context.rows.delete(key(node.id()));
        }
      } else if (change >= step || (change > 0 && counted == wait)) {
        stored.put(node.id(), counted);
        byte[] millis = new Output(10).varint(counted).toBytes();
        context.rows.put(key(node.id()), new Row.Raw(millis));
      }
    }
  }

  private static Key key(int node) {
    return Key.of(prefix().i32(node));
  }

  private static Output prefix() {
    return Table.DIRECTORY.key().u8(MetadataStore.SILENCE);
  }
}
