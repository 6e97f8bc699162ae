package dev.skald.core.state;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of resident work, in the order that it was added. The work is its own entry. It has
 * mostly left the processor's cache when it is next needed, and a {@code LinkedHashMap} would then
 * miss on its node and its key as well.
 */
public final class LinkedTable<E extends LinkedTable.Entry<E>> implements Iterable<E> {
  /** What a table holds. It can be in only one, once. */
  public abstract static class Entry<E extends Entry<E>> {
    private final int hash;
    private @Nullable E nextInBucket;
    private @Nullable E older;
    private @Nullable E newer;

    protected Entry(int hash) {
      this.hash = hash;
    }

    /** The next candidate after {@link LinkedTable#firstInBucket}. */
    public final @Nullable E nextInBucket() {
      return nextInBucket;
    }
  }

  private @Nullable Object[] buckets = new Object[16];
  private @Nullable E oldest;
  private @Nullable E newest;
  private int size;

  public boolean isEmpty() {
    return size == 0;
  }

  /** The table must not be empty. */
  public E oldest() {
    return requireNonNull(oldest);
  }

  /** Begins the chain that has all the entries with that hash, among others. */
  @SuppressWarnings("unchecked") // Only entries are put there.
  public @Nullable E firstInBucket(int hash) {
    return (E) buckets[hash & (buckets.length - 1)];
  }

  public void add(E entry) {
    if (++size > buckets.length / 2) {
      buckets = new Object[2 * buckets.length];
      forEach(this::chain);
    }
    chain(entry);
    links(entry).older = newest;
    if (newest == null) {
      oldest = entry;
    } else {
      links(newest).newer = entry;
    }
    newest = entry;
  }

  private void chain(E entry) {
    int hash = links(entry).hash;
    links(entry).nextInBucket = firstInBucket(hash);
    buckets[hash & (buckets.length - 1)] = entry;
  }

  /** The entry must be in this table. */
  public void remove(E entry) {
    Entry<E> gone = entry;
    unchain(gone);
    if (gone.older == null) {
      oldest = gone.newer;
    } else {
      links(gone.older).newer = gone.newer;
    }
    if (gone.newer == null) {
      newest = gone.older;
    } else {
      links(gone.newer).older = gone.older;
    }
    // A dead entry in the collector's old generation would keep all later ones alive.
    gone.nextInBucket = gone.older = gone.newer = null;
    size--;
  }

  @SuppressWarnings("ReferenceEquality")
  private void unchain(Entry<E> gone) {
    Entry<E> before = requireNonNull(firstInBucket(gone.hash));
    if (before == gone) {
      buckets[gone.hash & (buckets.length - 1)] = gone.nextInBucket;
      return;
    }
    while (before.nextInBucket != gone) {
      before = requireNonNull(before.nextInBucket);
    }
    before.nextInBucket = gone.nextInBucket;
  }

  /** Private fields can't be reached through a type variable. */
  private Entry<E> links(E entry) {
    return entry;
  }

  /** The oldest first. The table must not change meanwhile. */
  @Override
  public Iterator<E> iterator() {
    return new Iterator<>() {
      private @Nullable E next = oldest;

      @Override
      public boolean hasNext() {
        return next != null;
      }

      @Override
      public E next() {
        E entry = next;
        if (entry == null) {
          throw new NoSuchElementException();
        }
        next = links(entry).newer;
        return entry;
      }
    };
  }
}
