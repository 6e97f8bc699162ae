package dev.skald.core.state;

import dev.skald.core.port.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The reading, off the loop, of the rows that some queued work will need. A read on the loop that
 * misses the caches holds up everything there, so a queue holds its work back until this is {@link
 * #done}. Only speed depends on it: a turn reads for itself whatever was not fetched.
 */
public final class Prefetch {
  /** For work that has nothing to wait for. */
  public static final Prefetch NONE = new Prefetch(null);

  /**
   * One read can take minutes on a failing disk, and nothing else would notice the queue that waits
   * for it. So the work goes ahead after this long. If the disk then stalls the loop, the shard
   * elects another leader.
   */
  private static final long TIMEOUT_MILLIS = 1000;

  /** Names the rows that a piece of work will read. */
  public interface Needs<T> {
    void list(T work, Consumer<Key> needed);
  }

  /** Null once the rows have been read. */
  private @Nullable Loop waiting;

  private final long deadline;

  private Prefetch(@Nullable Loop waiting) {
    this.waiting = waiting;
    deadline = waiting == null ? 0 : waiting.millis() + TIMEOUT_MILLIS;
  }

  /**
   * While the store's caches serve its reads, this does nothing, and {@code needs} is not asked.
   */
  public static <T> Prefetch start(Loop loop, Rows rows, T work, Needs<T> needs) {
    if (!rows.store().cold()) {
      return NONE;
    }
    Set<Key> wanted = new LinkedHashSet<>();
    needs.list(work, wanted::add);
    List<byte[]> stored = wanted.stream().filter(rows::onlyInStore).map(Key::bytes).toList();
    Prefetch prefetch = new Prefetch(loop);
    return rows.store().prefetch(stored, () -> prefetch.waiting = null) ? prefetch : NONE;
  }

  /** Whether the work should wait no longer. */
  public boolean done() {
    return waiting == null || waiting.millis() >= deadline;
  }
}
