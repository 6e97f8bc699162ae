package dev.skald.core.directory;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.context.Context;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The nodes that have lost a replica while they ran, as to a full disk. That loss leaves a node the
 * emptiest, and with just enough room to take the replica back. So it is passed over until it
 * restarts, or for a time that grows with each relapse. From format 7 this is stored, since the
 * directory's own shard may be among those that move.
 */
final class Probations {
  /** Each term is four times the last, beginning from {@code Growth.firstRest}, up to this many. */
  private static final int MOST_STEPS = 4;

  /** {@code until} is by the shard's clock. */
  private record Term(int step, long until) implements Row {
    static Term read(Input in) {
      return new Term(in.varint(), in.i64());
    }

    @Override
    public void writeTo(Output out) {
      out.varint(step).i64(until);
    }
  }

  private final Context context;
  private final Census census;
  private final Map<Integer, Term> terms = new TreeMap<>();
  private final Map<Integer, Long> silentAt = new HashMap<>();

  Probations(Context context, Census census) {
    this.context = context;
    this.census = census;
    for (Key key : context.rows.keys(prefix(), Integer.MAX_VALUE)) {
      terms.put(key.from(prefix().size()).i32(), context.rows.require(key, Term::read));
    }
  }

  /** The nodes whose terms have not ended. */
  Set<Integer> current() {
    Set<Integer> nodes = new HashSet<>(terms.keySet());
    nodes.removeIf(node -> !serving(node));
    return nodes;
  }

  /** Call it before any plan can move a replica that is cut off. */
  void review(Iterable<NodeSpec> nodes) {
    if (!census.ready()) {
      return;
    }
    long now = context.loop.millis();
    Set<Integer> cutOff = new HashSet<>();
    census.cutOff().values().forEach(cutOff::addAll);
    for (NodeSpec spec : nodes) {
      int node = spec.id();
      Term last = terms.get(node);
      Long silent = silentAt.get(node);
      if (!census.live(node)) {
        silentAt.put(node, now);
      } else if (cutOff.contains(node)
          // A node that has just come back was idle only because it was away.
          && (silent == null || now - silent >= census.rebuildAfter())
          && !serving(node)) {
        begin(node, last == null ? 1 : Math.min(MOST_STEPS, last.step() + 1));
      } else if (last != null && context.now() - last.until() >= millisOf(MOST_STEPS)) {
        forget(node);
      }
    }
  }

  /** An operator who has mended a node restarts it. */
  void restarted(int node) {
    silentAt.put(node, context.loop.millis());
    forget(node);
  }

  private boolean serving(int node) {
    Term term = terms.get(node);
    return term != null && context.now() < term.until();
  }

  private void begin(int node, int step) {
    Term term = new Term(step, context.now() + millisOf(step));
    terms.put(node, term);
    if (context.rows.writes(Format.V7)) {
      context.rows.put(key(node), term);
    }
  }

  private void forget(int node) {
    if (terms.remove(node) != null) {
      context.rows.delete(key(node));
    }
  }

  private long millisOf(int step) {
    return context.env.growth().firstRest().toMillis() << (2 * step);
  }

  private static Key key(int node) {
    return Key.of(prefix().i32(node));
  }

  private static Output prefix() {
    return Table.DIRECTORY.key().u8(MetadataStore.PROBATION);
  }
}
