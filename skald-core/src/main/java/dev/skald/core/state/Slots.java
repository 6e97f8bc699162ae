package dev.skald.core.state;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a leader holds as objects, by key. Each is its own entry in the hash table, which
 * saves an object and a cache miss for every change.
 */
final class Slots {
  /** One row, and the last batch that changed it. */
  static final class Slot {
    final Key key;

    /** Null if the row is deleted. */
    @Nullable Row row;

    long batch;

    /** What it adds to that batch or, once that has committed, the heap that it holds. */
    int weight;

    /** Whether the key was known not to exist before that batch. */
    boolean inserted;

    /** Whether it is to be encoded when that batch is sealed. */
    boolean awaitsSeal;

    private final int hash;
    private @Nullable Slot next;

    private Slot(Key key) {
      this.key = key;
      hash = key.hashCode();
    }
  }

  private @Nullable Slot[] buckets = new Slot[64];
  private int size;

  @Nullable Slot find(Key key) {
    int hash = key.hashCode();
    Slot slot = buckets[hash & (buckets.length - 1)];
    while (slot != null && (slot.hash != hash || !slot.key.equals(key))) {
      slot = slot.next;
    }
    return slot;
  }

  /** Makes the slot of a key that has none. */
  Slot add(Key key) {
    if (++size > buckets.length / 2) {
      rebuild(2 * buckets.length, slot -> true);
    }
    Slot slot = new Slot(key);
    link(slot);
    return slot;
  }

  @SuppressWarnings({"ReferenceEquality", "NullAway"}) // The slot is in its bucket's chain.
  void remove(Slot slot) {
    size--;
    int bucket = slot.hash & (buckets.length - 1);
    Slot before = buckets[bucket];
    if (before == slot) {
      buckets[bucket] = slot.next;
      return;
    }
    while (before.next != slot) {
      before = before.next;
    }
    before.next = slot.next;
  }

  void retainIf(Predicate<Slot> wanted) {
    rebuild(buckets.length, wanted);
  }

  private void rebuild(int capacity, Predicate<Slot> wanted) {
    @Nullable Slot[] old = buckets;
    buckets = new Slot[capacity];
    for (Slot slot : old) {
      while (slot != null) {
        Slot next = slot.next;
        if (wanted.test(slot)) {
          link(slot);
        } else {
          size--;
        }
        slot = next;
      }
    }
  }

  private void link(Slot slot) {
    int bucket = slot.hash & (buckets.length - 1);
    slot.next = buckets[bucket];
    buckets[bucket] = slot;
  }
}
