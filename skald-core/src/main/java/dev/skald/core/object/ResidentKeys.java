package dev.skald.core.object;

import dev.skald.core.channel.StepKey;
import dev.skald.core.object.Taken.StepId;
import dev.skald.core.state.LinkedTable;
import dev.skald.core.state.Resident;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The steps' keys that are in a leader's memory, the oldest first. */
final class ResidentKeys extends Resident {
  private static final int ADDED = 1;
  private static final int CHANGED = 2;
  private static final int DROPPED = 3;

  /** The most that a key adds to its value, in an image or as a row. */
  private static final int KEY_BYTES = 24;

  private static final Comparator<StepId> BY_OBJECT =
      Comparator.comparingInt(StepId::objectHash)
          .thenComparingLong(StepId::nonce)
          .thenComparingInt(StepId::branch);

  /** One key. */
  static final class Kept extends LinkedTable.Entry<Kept> {
    // Its id, which as an object of its own would cost each search a miss of the processor's cache.
    private final int objectHash;
    private final long nonce;
    private final int branch;

    /** When this leader took it in, or 0 if an earlier one did. */
    final long since;

    private byte[] taken;
    private boolean recorded;
    private boolean dropped;

    private Kept(StepId id, byte[] taken, long since) {
      super(hash(id.nonce(), id.branch()));
      objectHash = id.objectHash();
      nonce = id.nonce();
      branch = id.branch();
      this.taken = taken;
      this.since = since;
    }

    StepId id() {
      return new StepId(objectHash, nonce, branch);
    }

    private boolean has(StepId id) {
      return nonce == id.nonce() && branch == id.branch() && objectHash == id.objectHash();
    }

    /** An encoded {@link Taken}, since few are ever read. */
    byte[] taken() {
      return taken;
    }
  }

  /**
   * The open batch's new keys. One that it also frees, as on its saga's own shard, has no record.
   */
  private final List<Kept> added = new ArrayList<>();

  private final LinkedTable<Kept> keys = new LinkedTable<>();

  /** Only deletions need it, so the first of them makes it. */
  private @Nullable NavigableMap<StepId, Kept> byObject;

  private int bytes;

  @Nullable Kept find(StepId id) {
    Kept key = keys.firstInBucket(hash(id.nonce(), id.branch()));
    while (key != null && !key.has(id)) {
      key = key.nextInBucket();
    }
    return key;
  }

  /** Draws a key into the processor's cache, and gives a number that means nothing. */
  int warm(StepKey step) {
    Kept key = keys.firstInBucket(hash(step.nonce(), step.branch()));
    return key == null ? 0 : key.taken.length;
  }

  /** A nonce is random already. */
  private static int hash(long nonce, int branch) {
    return Long.hashCode(nonce) + branch;
  }

  Iterable<Kept> all() {
    return keys;
  }

  Kept oldest() {
    return keys.oldest();
  }

  Collection<Kept> at(int objectHash) {
    if (byObject == null) {
      byObject = new TreeMap<>(BY_OBJECT);
      for (Kept key : keys) {
        byObject.put(key.id(), key);
      }
    }
    return byObject
        .subMap(
            new StepId(objectHash, Long.MIN_VALUE, 0),
            new StepId(objectHash + 1, Long.MIN_VALUE, 0))
        .values();
  }

  int bytes() {
    return bytes;
  }

  /** The key must be new. */
  void add(StepId id, byte[] taken, long since) {
    Kept key = new Kept(id, taken, since);
    keys.add(key);
    added.add(key);
    defer(KEY_BYTES + taken.length);
    bytes += KEY_BYTES + taken.length;
    if (byObject != null) {
      byObject.put(id, key);
    }
  }

  /** Returns false if the key is not here. */
  boolean change(StepId id, byte[] taken) {
    Kept key = find(id);
    if (key == null) {
      return false;
    }
    bytes += taken.length - key.taken.length;
    key.taken = taken;
    if (key.recorded) {
      write(CHANGED, key);
    }
    return true;
  }

  /** Returns false if the key is not here. */
  boolean drop(StepId id) {
    Kept key = find(id);
    if (key == null) {
      return false;
    }
    keys.remove(key);
    key.dropped = true;
    if (key.recorded) {
      id.writeTo(record(DROPPED));
    }
    bytes -= KEY_BYTES + key.taken.length;
    if (byObject != null) {
      byObject.remove(id);
      byObject = keys.isEmpty() ? null : byObject;
    }
    return true;
  }

  private void write(int tag, Kept key) {
    key.id().writeTo(record(tag)).bytes(key.taken);
  }

  @Override
  protected void recordDeferred() {
    for (Kept key : added) {
      key.recorded = true;
      if (!key.dropped) {
        write(ADDED, key);
      }
    }
    added.clear();
  }

  @Override
  protected void replay(int tag, Input in) {
    switch (tag) {
      case ADDED -> add(StepId.read(in), in.bytes(), 0);
      case CHANGED -> change(StepId.read(in), in.bytes());
      case DROPPED -> drop(StepId.read(in));
      default -> throw new MalformedException("unknown record of a step's key: " + tag);
    }
  }

  @Override
  protected void recordImage() {
    all().forEach(key -> write(ADDED, key));
  }
}
