package dev.skald.core.object;

import dev.skald.core.channel.StepKey;
import dev.skald.core.object.StepRecord.StepId;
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
  static final class ResidentKey extends LinkedTable.Entry<ResidentKey> {
    // Its id, which as an object of its own would cost each search a miss of the processor's cache.
    private final int objectHash;
    private final long nonce;
    private final int branch;

    /** When this leader took it in, or 0 if an earlier one did. */
    final long since;

    private byte[] encoded;
    private boolean recorded;
    private boolean dropped;

    private ResidentKey(StepId id, byte[] encoded, long since) {
      super(hash(id.nonce(), id.branch()));
      objectHash = id.objectHash();
      nonce = id.nonce();
      branch = id.branch();
      this.encoded = encoded;
      this.since = since;
    }

    StepId id() {
      return new StepId(objectHash, nonce, branch);
    }

    private boolean has(StepId id) {
      return nonce == id.nonce() && branch == id.branch() && objectHash == id.objectHash();
    }

    /** An encoded {@link StepRecord}, since few are ever read. */
    byte[] encoded() {
      return encoded;
    }
  }

  /**
   * The open batch's new keys. One that it also frees, as on its saga's own shard, has no record.
   */
  private final List<ResidentKey> added = new ArrayList<>();

  private final LinkedTable<ResidentKey> keys = new LinkedTable<>();

  /** Only deletions need it, so the first of them makes it. */
  private @Nullable NavigableMap<StepId, ResidentKey> byObject;

  private int bytes;

  @Nullable ResidentKey find(StepId id) {
    ResidentKey key = keys.firstInBucket(hash(id.nonce(), id.branch()));
    while (key != null && !key.has(id)) {
      key = key.nextInBucket();
    }
    return key;
  }

  /** Draws a key into the processor's cache, and gives a number that means nothing. */
  int warm(StepKey step) {
    ResidentKey key = keys.firstInBucket(hash(step.nonce(), step.branch()));
    return key == null ? 0 : key.encoded.length;
  }

  /** A nonce is random already. */
  private static int hash(long nonce, int branch) {
    return Long.hashCode(nonce) + branch;
  }

  Iterable<ResidentKey> all() {
    return keys;
  }

  ResidentKey oldest() {
    return keys.oldest();
  }

  Collection<ResidentKey> at(int objectHash) {
    if (byObject == null) {
      byObject = new TreeMap<>(BY_OBJECT);
      for (ResidentKey key : keys) {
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
  void add(StepId id, byte[] encoded, long since) {
    ResidentKey key = new ResidentKey(id, encoded, since);
    keys.add(key);
    added.add(key);
    defer(KEY_BYTES + encoded.length);
    bytes += KEY_BYTES + encoded.length;
    if (byObject != null) {
      byObject.put(id, key);
    }
  }

  /** Returns false if the key is not here. */
  boolean change(StepId id, byte[] encoded) {
    ResidentKey key = find(id);
    if (key == null) {
      return false;
    }
    bytes += encoded.length - key.encoded.length;
    key.encoded = encoded;
    if (key.recorded) {
      write(CHANGED, key);
    }
    return true;
  }

  /** Returns false if the key is not here. */
  boolean drop(StepId id) {
    ResidentKey key = find(id);
    if (key == null) {
      return false;
    }
    keys.remove(key);
    key.dropped = true;
    if (key.recorded) {
      id.writeTo(record(DROPPED));
    }
    bytes -= KEY_BYTES + key.encoded.length;
    if (byObject != null) {
      byObject.remove(id);
      byObject = keys.isEmpty() ? null : byObject;
    }
    return true;
  }

  private void write(int tag, ResidentKey key) {
    key.id().writeTo(record(tag)).bytes(key.encoded);
  }

  @Override
  protected void recordDeferred() {
    for (ResidentKey key : added) {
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
