package dev.skald.core.state;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The reading, off the loop, of the rows that some queued work will need. A read on the loop that
 * misses the caches holds up everything there, so a queue holds its work back until this is {@link
 * #done}. Only speed depends on it: a turn reads for itself whatever was not fetched.
 */
public final class Prefetch {
  /** For work that has nothing to wait for. */
  public static final Prefetch NONE = new Prefetch(true);

  /** Names the rows that a piece of work will read. */
  public interface Needs<T> {
    void list(T work, Consumer<Key> needed);
  }

  private boolean done;

  private Prefetch(boolean done) {
    this.done = done;
  }

  /**
   * While the store's caches serve its reads, this does nothing, and {@code needs} is not asked.
   */
  public static <T> Prefetch start(CommittedState state, T work, Needs<T> needs) {
    if (!state.store().cold()) {
      return NONE;
    }
    Set<Key> wanted = new LinkedHashSet<>();
    needs.list(work, wanted::add);
    List<byte[]> stored = wanted.stream().filter(state::onlyInStore).map(Key::bytes).toList();
    Prefetch prefetch = new Prefetch(false);
    return state.store().prefetch(stored, () -> prefetch.done = true) ? prefetch : NONE;
  }

  public boolean done() {
    return done;
  }
}
