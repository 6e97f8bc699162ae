package dev.skald.core.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first keys of a range, as many as a bounded effort has found. That may be none.
 *
 * @param next where to go on, or null if the range has no more
 */
public record KeyPage(List<Key> keys, @Nullable Key next) {
  static final KeyPage END = new KeyPage(List.of(), null);

  /** Gives pages as {@link Rows#page} does. */
  public interface Source {
    KeyPage page(Key from, Key to, int limit);
  }
}
