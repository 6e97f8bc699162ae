package dev.skald.core.object.schedule;

import dev.skald.core.context.BatchContext;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.time.Outage;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's latest outages. They are stored , since the leader may change again before every
 * schedule has fired.
 */
public final class Outages {
  private static final Key KEY = Key.of(Table.BACKUP.key().u8(24));
  private static final int MOST_KEPT = 16;

  /** The oldest first. */
  private record Stored(List<Outage> all) implements Row {
    static Stored read(Input in) {
      return new Stored(in.list(each -> new Outage(each.varlong(), each.varlong())));
    }

    @Override
    public void writeTo(Output out) {
      out.varint(all.size());
      all.forEach(each -> out.varint(each.from()).varint(each.until()));
    }
  }

  private final BatchContext context;
  private final List<Outage> known = new ArrayList<>();

  public Outages(BatchContext context) {
    this.context = context;
    Stored stored = context.rows.get(KEY, Stored::read);
    if (stored != null) {
      known.addAll(stored.all);
    }
    update();
  }

  /** Takes in any outage that has just ended. */
  public void update() {
    Outage last = context.time.lastOutage();
    if (last != null && (known.isEmpty() || !known.getLast().equals(last))) {
      if (known.size() == MOST_KEPT) {
        known.removeFirst();
      }
      known.add(last);

      context.rows.put(KEY, new Stored(List.copyOf(known)));
    }
  }

  /** The longest time for which the shard has been down since work fell {@code due}, if any. */
  public @Nullable Outage longestSince(long due) {
    update();
    Outage longest = null;
    for (Outage each : known) {
      Outage part = each.since(due);
      if (part.counts() && (longest == null || part.millis() > longest.millis())) {
        longest = part;
      }
    }
    return longest;
  }
}
