package dev.skald.core.state;

import dev.skald.core.port.Store;
import dev.skald.model.wire.Input;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds each key's latest change in a run of batches. It is one flat array that points into the
 * batches, so a row costs the garbage collector nothing.
 */
final class ChangeIndex {
  // A slot holds, from the top: in use, inserted here, deleted, the table, and the change's place,
  // which is its slab and its offset there.
  private static final long USED = 1L << 63;
  private static final long INSERTED = 1L << 62;
  private static final long DELETED = 1L << 61;
  private static final int TABLE_SHIFT = 48;
  private static final int SLAB_SHIFT = 31;
  private static final int GROUP = 64;
  private static final long PLACE = (1L << TABLE_SHIFT) - 1;
  private static final int OFFSET = Integer.MAX_VALUE;

  /** One change, where it lies in its slab. A value's length of -1 deletes. */
  record Change(byte[] slab, int keyAt, int keyLength, int valueAt, int valueLength) {
    static Change at(byte[] slab, int offset) {
      Input in = new Input(slab, offset, slab.length);
      boolean deletes = in.u8() == BatchFormat.DELETE;
      int keyLength = in.varint();
      int keyAt = in.skip(keyLength);
      int valueLength = deletes ? -1 : in.varint();
      return new Change(slab, keyAt, keyLength, in.position(), valueLength);
    }

    @Nullable Input value() {
      return valueLength < 0 ? null : new Input(slab, valueAt, valueAt + valueLength);
    }

    int compareKey(byte[] other, int from, int length) {
      return Arrays.compareUnsigned(slab, keyAt, keyAt + keyLength, other, from, from + length);
    }

    /** Where the next change begins. */
    int end() {
      return valueAt + Math.max(0, valueLength);
    }

    void giveTo(Store.ChangeVisitor visitor) {
      visitor.visit(slab, keyAt, keyLength, valueAt, valueLength);
    }

    Key key() {
      return new Key(Arrays.copyOfRange(slab, keyAt, keyAt + keyLength));
    }
  }

  private final Slabs slabs;

  /**
   * For each change being added: its offset, its key's place and length, and its hash. The last int
   * keeps the touches from being optimised away.
   */
  private final int[] group = new int[GROUP * 4 + 1];

  /** By table, whether any row has been put. */
  private final boolean[] tablesPut = new boolean[256];

  /** By table, whether any row has been put or deleted. */
  private final boolean[] tablesChanged = new boolean[256];

  /** By table. Each is made when its table is first scanned. */
  private final @Nullable SortedKeys[] sorted = new SortedKeys[256];

  /**
   * Each slot, at an even place, and then its key's tag: the four bytes after its table, over its
   * hash. So a look-up misses the cache once, and most rows are sorted without being read.
   */
  private long[] slots;

  private int used;

  // How far it has come: in all, and as a place in a slab.
  private long indexedBytes;
  private int nextSlab;
  private int nextOffset;

  ChangeIndex(Slabs slabs, int expectedRows) {
    this.slabs = slabs;
    slots = new long[8 * Integer.highestOneBit(Math.max(32, expectedRows))];
  }

  /** Its array, and the sorted keys that a scan may add. */
  long heapBytes() {
    return ((long) slots.length + used) * Long.BYTES;
  }

  int rows() {
    return used;
  }

  /** Lets go of its large array, as {@link Slabs#release} does. It can't be used afterwards. */
  void release() {
    slots = new long[0];
  }

  /**
   * Takes in all that has been added to the slabs, and breathes between small groups of changes.
   */
  void catchUp(Runnable breathe) {
    while (indexedBytes < slabs.bytes()) {
      int end = slabs.length(nextSlab);
      if (nextOffset == end) {
        nextSlab++;
        nextOffset = 0;
      } else {
        add(new Input(slabs.get(nextSlab), nextOffset, end), breathe);
        indexedBytes += end - nextOffset;
        nextOffset = end;
      }
    }
  }

  private void add(Input in, Runnable breathe) {
    byte[] slab = in.array();
    long slabBits = USED | (long) nextSlab << SLAB_SHIFT;
    while (in.remaining() > 0) {
      breathe.run();
      int count = readGroup(slab, in);
      for (int i = 0; i < count; i++) {
        int offset = group[i * 4];
        int keyAt = group[i * 4 + 1];
        long tag = tagOf(group[i * 4 + 3], slab, keyAt, group[i * 4 + 2]);
        long slot = slabBits | (slab[keyAt] & 0xFFL) << TABLE_SHIFT | offset;
        tablesChanged[slab[keyAt] & 0xFF] = true;
        if (slab[offset] == BatchFormat.DELETE) {
          slot |= DELETED;
        } else {
          tablesPut[slab[keyAt] & 0xFF] = true;
        }
        index(probe(tag, slab, keyAt, group[i * 4 + 2]), tag, slot, slab[offset]);
      }
    }
  }

  /** Reads some changes, and touches their slots together, so that the cache misses overlap. */
  private int readGroup(byte[] slab, Input in) {
    int count = 0;
    for (; count < GROUP && in.remaining() > 0; count++) {
      group[count * 4] = in.position();
      int operation = in.u8();
      int keyLength = in.varint();
      int keyAt = BatchFormat.skipChange(operation, keyLength, in);
      group[count * 4 + 1] = keyAt;
      group[count * 4 + 2] = keyLength;
      group[count * 4 + 3] = Key.hash(slab, keyAt, keyLength);
    }
    int touched = 0;
    for (int i = 0; i < count; i++) {
      touched += (int) slots[homeOf(group[i * 4 + 3])];
    }
    // A change to a key that is here already will compare the two.
    for (int i = 0; i < count; i++) {
      int home = homeOf(group[i * 4 + 3]);
      if ((int) slots[home + 1] == group[i * 4 + 3] && slots[home] != 0) {
        touched += slabOf(slots[home])[(int) slots[home] & OFFSET];
      }
    }
    group[GROUP * 4] = touched;
    return count;
  }

  private static long tagOf(int hash, byte[] key, int from, int length) {
    return ChangeSorter.digits(key, from, length, 0) << Integer.SIZE | Integer.toUnsignedLong(hash);
  }

  private void index(int at, long tag, long slot, int operation) {
    SortedKeys inOrder = sorted[tableOf(slot)];
    if (inOrder != null && isRow(slot) && !isRow(slots[at])) {
      inOrder.add(slot & PLACE);
    }
    if (slots[at] == 0) {
      slots[at] = operation == BatchFormat.INSERT ? slot | INSERTED : slot;
      slots[at + 1] = tag;
      if (++used > slots.length / 4) {
        grow();
      }
    } else if (operation == BatchFormat.DELETE && (slots[at] & INSERTED) != 0) {
      free(at);
    } else {
      slots[at] = slot | (slots[at] & INSERTED);
    }
  }

  @Nullable Change find(Key key) {
    if (!tablesChanged[key.table()]) {
      return null;
    }
    long slot = slotOf(key);
    return slot == 0 ? null : change(slot);
  }

  /** Reads the slots of the keys with these hash codes, so that the misses overlap. */
  void warm(int[] keys) {
    long sum = 0;
    for (int hash : keys) {
      sum += slots[homeOf(hash)];
    }
    group[GROUP * 4] = (int) sum;
  }

  boolean hasRow(Key key) {
    return isRow(slotOf(key));
  }

  private long slotOf(Key key) {
    byte[] bytes = key.bytes();
    return slots[probe(tagOf(key.hashCode(), bytes, 0, bytes.length), bytes, 0, bytes.length)];
  }

  /** Offers the keys in range that have rows, and that {@code hidden} does not claim. */
  void collect(FirstKeys keys, Predicate<Key> hidden) {
    int table = keys.from().table();
    if (!tablesPut[table]) {
      return;
    }
    SortedKeys inOrder = sorted[table];
    if (inOrder == null) {
      inOrder = sorted[table] = new SortedKeys(this);
      for (int at = 0; at < slots.length; at += 2) {
        if (isRow(slots[at]) && tableOf(slots[at]) == table) {
          inOrder.add(slots[at] & PLACE);
        }
      }
    }
    inOrder.collect(keys, hidden);
  }

  private static boolean isRow(long slot) {
    return (slot & (USED | DELETED)) == USED;
  }

  private static int tableOf(long slot) {
    return (int) (slot >>> TABLE_SHIFT) & 0xFF;
  }

  private byte[] slabOf(long slot) {
    return slabs.get((int) ((slot & PLACE) >>> SLAB_SHIFT));
  }

  /** Safe on any thread, once nothing more is added. */
  void forEachInKeyOrder(Store.ChangeVisitor visitor) {
    long[] places = new long[used];
    long[] firstDigits = new long[used];
    int count = 0;
    for (int at = 0; count < used; at += 2) {
      places[count] = slots[at] & PLACE;
      firstDigits[count] =
          (long) tableOf(slots[at]) << Integer.SIZE | slots[at + 1] >>> Integer.SIZE;
      count += Long.bitCount(slots[at] & USED); // A branch would often be guessed wrong.
    }
    ChangeSorter.sort(places, firstDigits, this::change, visitor::breathe);
    for (int i = 0; i < places.length; i++) {
      if (i % GROUP == 0) {
        touch(places, i, Math.min(i + GROUP, places.length));
      }
      change(places[i]).giveTo(visitor);
    }
  }

  /** Reads the first cache lines of some changes together, so that the misses overlap. */
  private void touch(long[] places, int from, int to) {
    int touched = 0;
    for (int i = from; i < to; i++) {
      byte[] slab = slabOf(places[i]);
      int at = (int) places[i] & OFFSET;
      int last = slab.length - 1;
      touched += slab[at] + slab[Math.min(at + 64, last)] + slab[Math.min(at + 128, last)];
    }
    group[GROUP * 4] = touched;
  }

  /** The change that a slot or a place points to. */
  Change change(long slot) {
    return Change.at(slabOf(slot), (int) slot & OFFSET);
  }

  private int homeOf(long tag) {
    return (int) (2 * tag) & (slots.length - 1);
  }

  private int after(int at) {
    return (at + 2) & (slots.length - 1);
  }

  /** The key's slot, or the free one where it belongs. */
  private int probe(long tag, byte[] key, int from, int length) {
    int at = homeOf(tag);
    while (slots[at] != 0
        && (slots[at + 1] != tag || change(slots[at]).compareKey(key, from, length) != 0)) {
      at = after(at);
    }
    return at;
  }

  /** Empties a slot, and moves back any later ones that had probed past it. */
  private void free(int slot) {
    int mask = slots.length - 1;
    int hole = slot;
    for (int at = after(hole); slots[at] != 0; at = after(at)) {
      if (((at - homeOf(slots[at + 1])) & mask) >= ((at - hole) & mask)) {
        slots[hole] = slots[at];
        slots[hole + 1] = slots[at + 1];
        hole = at;
      }
    }
    slots[hole] = 0;
    used--;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (int i = 0; i < old.length; i += 2) {
      if (old[i] != 0) {
        int at = homeOf(old[i + 1]);
        while (slots[at] != 0) {
          at = after(at);
        }
        slots[at] = old[i];
        slots[at + 1] = old[i + 1];
      }
    }
  }
}
