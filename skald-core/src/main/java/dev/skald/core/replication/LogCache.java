package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import org.jspecify.annotations.Nullable;

/** The end of the log, in memory: all that is not yet applied, and a little that is. */
final class LogCache {
  /**
   * Applied entries are kept within these limits, for a follower that is slightly behind. Each
   * young collection copies them all.
   */
  private static final int KEPT_BYTES = 512 << 10;

  private static final int KEPT_ENTRIES = 512;

  private Log.Entry[] ring = new Log.Entry[16];
  private Position before;
  private Position last;
  private long bytes;

  LogCache(Position before) {
    this.before = before;
    this.last = before;
  }

  /** The last entry that is no longer in memory. */
  Position before() {
    return before;
  }

  Position last() {
    return last;
  }

  boolean holds(long index) {
    return index > before.index() && index <= last.index();
  }

  /** An entry that this {@link #holds}. */
  Log.Entry get(long index) {
    return ring[slot(index, ring)];
  }

  /** The position at {@code index}, or null if that is outside what is in memory. */
  @Nullable Position positionAt(long index) {
    if (holds(index)) {
      return new Position(get(index).term(), index);
    }
    return index == before.index() ? before : null;
  }

  /** The term of an entry from {@link #before} to {@link #last}. */
  int termAt(long index) {
    return holds(index) ? get(index).term() : before.term();
  }

  /** Adds an entry in place of any at or after its index, which must leave no gap. */
  Log.Entry put(long index, int term, byte[] payload) {
    removeFrom(index);
    if (index - before.index() > ring.length) {
      Log.Entry[] larger = new Log.Entry[2 * ring.length];
      for (long kept = before.index() + 1; kept < index; kept++) {
        larger[slot(kept, larger)] = get(kept);
      }
      ring = larger;
    }
    Log.Entry entry = new Log.Entry(index, term, termAt(index - 1), payload);
    ring[slot(index, ring)] = entry;
    bytes += payload.length;
    last = new Position(term, index);
    return entry;
  }

  private void removeFrom(long index) {
    for (long replaced = index; replaced <= last.index(); replaced++) {
      remove(replaced);
    }
  }

  /**
   * Forgets the oldest entries, up to {@code applied} at most, while over the limits. Gives at
   * least the bytes of those that stay.
   */
  long trim(long applied, boolean nodeHasRoom) {
    int most = nodeHasRoom ? KEPT_BYTES : KEPT_BYTES / 16;
    while (before.index() < applied
        && (bytes > most || last.index() - before.index() > KEPT_ENTRIES)) {
      long oldest = before.index() + 1;
      before = new Position(get(oldest).term(), oldest);
      remove(oldest);
    }
    return Math.min(bytes, most);
  }

  @SuppressWarnings("NullAway") // Slots outside the held range are never read.
  private void remove(long index) {
    bytes -= get(index).payload().length;
    ring[slot(index, ring)] = null;
  }

  private static int slot(long index, Log.Entry[] ring) {
    return (int) (index & (ring.length - 1));
  }
}
