package dev.skald.core.state;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The rows that one uncommitted batch has appended, as the bytes that it will carry. */
final class AppendedRows {
  private static final int LEAST_SLOTS = 256;

  /** A table with more slots than this for each row costs more to clear than to grow again. */
  private static final int MOST_SLOTS_A_ROW = 64;

  private final Output changes = new Output(256);

  /** Each is 0, or a key's hash code over the offset of its change, plus one. */
  private long[] slots = new long[LEAST_SLOTS];

  private int rows;

  Output changes() {
    return changes;
  }

  void add(Key key, Output value) {
    if (++rows > slots.length / 2) {
      grow();
    }
    slots[probe(key)] = (long) key.hashCode() << Integer.SIZE | (changes.size() + 1);
    changes.u8(BatchFormat.PUT).bytes(key.bytes());
    changes.varint(value.size()).raw(value.array(), 0, value.size());
  }

  /** The value, which is valid until this is next changed. */
  @Nullable Input find(Key key) {
    long slot = slots[probe(key)];
    return slot == 0 ? null : changeOf(slot).value();
  }

  void clear() {
    if (slots.length > Math.max(LEAST_SLOTS, rows * MOST_SLOTS_A_ROW)) {
      slots = new long[LEAST_SLOTS];
    } else if (rows > 0) {
      Arrays.fill(slots, 0);
    }
    rows = 0;
    changes.release();
  }

  /** The key's slot, or the free one where it belongs. */
  private int probe(Key key) {
    int mask = slots.length - 1;
    int at = key.hashCode() & mask;
    while (slots[at] != 0
        && (hashOf(slots[at]) != key.hashCode()
            || changeOf(slots[at]).compareKey(key.bytes(), 0, key.bytes().length) != 0)) {
      at = (at + 1) & mask;
    }
    return at;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 1;
    for (long slot : old) {
      if (slot != 0) {
        int at = hashOf(slot) & mask;
        while (slots[at] != 0) {
          at = (at + 1) & mask;
        }
        slots[at] = slot;
      }
    }
  }

  private static int hashOf(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private ChangeIndex.Change changeOf(long slot) {
    return ChangeIndex.Change.at(changes.array(), (int) slot - 1);
  }
}
