package dev.skald.core.saga;

import dev.skald.core.model.Address;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts a shard's running sagas by type, in memory. A new leader walks their inputs once, a page
 * at a time. Starts and ends change the counts only behind that walk, which will itself find the
 * rest. A stored count would be one more write for each saga, and could not be divided at a split.
 */
public final class RunningSagas {
  private static final int PAGE = 512;
  private static final Key FIRST = Key.of(Table.SAGA_INPUT.key());

  private final Rows rows;
  private final Map<String, long[]> counts = new HashMap<>();

  /** The first input that the walk has not passed, or null once it has ended. */
  private @Nullable Key next = FIRST;

  RunningSagas(Rows rows) {
    this.rows = rows;
  }

  public boolean isCounting() {
    return next != null;
  }

  public void countPage() {
    if (next != null) {
      KeyPage page = rows.page(next, FIRST.endOfPrefix(), PAGE);
      page.keys().forEach(input -> add(Address.read(input.from(Table.OWNER_AT)), 1));
      next = page.next();
    }
  }

  /** Empty while it {@link #isCounting}. */
  public Map<String, Long> byType() {
    Map<String, Long> known = new HashMap<>();
    if (next == null) {
      counts.forEach((type, count) -> known.put(type, count[0]));
    }
    return known;
  }

  /** The input with that key has been added, if {@code change} is 1, or removed, if it is -1. */
  void changed(Address saga, Key input, int change) {
    if (next == null || input.compareTo(next) < 0) {
      add(saga, change);
    }
  }

  private void add(Address saga, int change) {
    counts.computeIfAbsent(saga.type(), type -> new long[1])[0] += change;
  }
}
