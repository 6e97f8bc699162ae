package dev.skald.core.state;

import static java.util.Objects.requireNonNullElse;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rows in order of a due time, of which only the first few keys are in memory. A key is the queue's
 * prefix, the time, and whatever makes it unique.
 */
public final class DueQueue {
  /** A new key that is due later than this stays out of memory. Most are removed long before. */
  private static final long NEAR_MILLIS = 2000;

  private final Rows rows;
  private final byte[] prefix;
  private final Key end;
  private final int capacity;

  /** Every key before the horizon, apart from those taken. */
  private final OrderedKeys window = new OrderedKeys();

  private final Set<Key> taken = new HashSet<>();
  private Key horizon;

  /** The time that {@link #firstDue} was last asked about. */
  private long present;

  /** No key is due before this, so a round can pass over an idle queue with one comparison. */
  private long idleUntil;

  public DueQueue(Rows rows, Output prefix, int capacity) {
    this.rows = rows;
    this.prefix = prefix.toBytes();
    this.capacity = capacity;
    horizon = new Key(this.prefix);
    end = horizon.endOfPrefix();
  }

  /** Starts a key. A time before 1970 counts as then. */
  public Output key(long due) {
    return new Output(prefix.length + 40).raw(prefix).i64(Math.max(0, due));
  }

  public long due(Key key) {
    return Bytes.getLong(key.bytes(), prefix.length);
  }

  /** Reads what follows the time in a key. */
  public Input rest(Key key) {
    return key.from(prefix.length + 8);
  }

  /** Adds a row under a new key. */
  public void add(Key key, Row row) {
    rows.insert(key, row);
    show(key);
  }

  private void show(Key key) {
    idleUntil = Math.min(idleUntil, due(key));
    if (key.compareTo(horizon) >= 0) {
      return;
    }
    if (due(key) - NEAR_MILLIS > present
        && (window.isEmpty() || key.compareTo(window.last()) > 0)) {
      horizon = key;
      return;
    }
    window.add(key);
    if (window.size() > capacity) {
      horizon = window.removeLast();
    }
  }

  /** Adds a row that is being worked on: this leader passes over it, but the next one would not. */
  public void addTaken(Key key, Row row) {
    rows.insert(key, row);
    taken.add(key);
  }

  /** Makes this leader pass over a row from now on. */
  public void take(Key key) {
    window.remove(key);
    taken.add(key);
  }

  /** Leaves a row to another reader, and remembers nothing, so it may come up again. */
  public void passOver(Key key) {
    window.remove(key);
  }

  /** Undoes {@link #take}, unless the row has been removed since. */
  public void giveBack(Key key) {
    if (taken.remove(key)) {
      show(key);
    }
  }

  public boolean isTaken(Key key) {
    return taken.contains(key);
  }

  public int takenCount() {
    return taken.size();
  }

  public void remove(Key key) {
    rows.deleteSettled(key);
    if (taken.isEmpty() || !taken.remove(key)) {
      window.remove(key);
    }
  }

  /** The first key, if it is due by {@code time}. Finding it may take several calls. */
  public @Nullable Key firstDue(long time) {
    present = time;
    if (time < idleUntil) {
      return null;
    }
    idleUntil = firstDueTime(time);
    return idleUntil <= time && !window.isEmpty() ? window.first() : null;
  }

  /** As {@link #nextDue}, but seeks no key that is due after {@code time}. */
  private long firstDueTime(long time) {
    if (window.isEmpty() && mayHaveMoreBy(time)) {
      refill();
    }
    return !window.isEmpty()
        ? due(window.first())
        : horizon.equals(end) ? Long.MAX_VALUE : horizonDue();
  }

  /** Up to {@code limit} of the first keys that are due by {@code time} and in memory. */
  public List<Key> peek(long time, int limit) {
    List<Key> keys = window.view();
    int count = 0;
    while (count < Math.min(limit, keys.size()) && due(keys.get(count)) <= time) {
      count++;
    }
    return List.copyOf(keys.subList(0, count));
  }

  /**
   * When the first key is due, or the end of time. It is too soon while that key is still sought.
   */
  public long nextDue() {
    return firstDueTime(Long.MAX_VALUE);
  }

  /** Whether a key beyond the horizon could be due by then. */
  private boolean mayHaveMoreBy(long time) {
    return !horizon.equals(end) && horizonDue() <= time;
  }

  private long horizonDue() {
    return horizon.bytes().length >= prefix.length + Long.BYTES ? due(horizon) : 0;
  }

  private void refill() {
    // A small part at a time, because the loop waits for it.
    int limit = Math.ceilDiv(capacity, 16) + taken.size();
    KeyPage page = rows.pageOnce(horizon, end, limit);
    horizon = requireNonNullElse(page.next(), end);
    for (Key key : page.keys()) {
      if (!taken.contains(key)) {
        window.add(key);
      }
    }
  }
}
