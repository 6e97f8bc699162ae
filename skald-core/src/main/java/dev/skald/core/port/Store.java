package dev.skald.core.port;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's checkpointed rows, sorted by unsigned bytes. Reads run on the loop and may throw
 * {@link DamagedException}. Everything that takes a callback runs off the loop, in the order asked.
 *
 * <p>A key's first byte names its table. In tables up to {@link #LAST_EXPIRING_TABLE}, a value
 * starts with eight bytes that give its time of expiry, and the store drops it by itself some time
 * after that. A row that is written again must not expire sooner than before, unless that was
 * {@link #NEVER}. After a crash, these tables may be ahead of the {@link #position}.
 */
public interface Store {
  /** Stands for the time of a deletion that may be of any age. */
  long UNDATED = 0;

  /**
   * Keys: this byte, four bytes of retention, and eight that only grow. Seldom read or replaced.
   */
  int JOURNAL_TABLE = 1;

  /** The one table that rows can be {@linkplain Changes#forEachAppended appended} to. */
  int APPENDED_TABLE = 2;

  /**
   * The tables between the journal and this have keys that go on with a 30-bit hash in four bytes.
   * Rows of this one are seldom asked for unless they exist, so proving one absent may be slow.
   */
  int LAST_EXPIRING_TABLE = 3;

  /** The expiry of a row that has none yet. */
  long NEVER = Long.MAX_VALUE;

  /** Takes rows in key order until it returns false. */
  interface RowVisitor {
    boolean visit(byte[] key, byte[] value);

    /**
     * Hears that the scan has stepped over some hundreds of deleted rows, and that every row before
     * {@code reached} has been visited. Returns whether to go on.
     */
    default boolean passedDeleted(byte[] reached) {
      return true;
    }
  }

  /** Takes one change, whose key and value are parts of {@code bytes}. A length of -1 deletes. */
  interface ChangeVisitor {
    void visit(byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength);

    /** Called between the short stretches of work that come before the first change. */
    default void breathe() {}
  }

  /** Takes the value of the key at that place in a list. */
  interface ValueVisitor {
    void visit(int index, byte[] value);
  }

  /** Safe to go through on any thread, and more than once. */
  interface Changes {
    /** Gives changes to distinct keys. */
    void forEachInKeyOrder(ChangeVisitor visitor);

    /**
     * Gives the appended rows of {@link #APPENDED_TABLE}, oldest first. A store need not sort them,
     * since only {@link #get} finds them, and no scan. Each has an expiry, and replaces any earlier
     * row of its key. That key is never again changed in any other way.
     */
    default void forEachAppended(ChangeVisitor visitor) {}
  }

  /** One file of a snapshot. */
  record Part(String name, long size) {}

  /** A checkpoint's files, which stay as they are until closed. */
  interface Export {
    Position position();

    List<Part> parts();

    /** Gives the bytes, or null if they can't be read. */
    void read(int part, long offset, int length, Consumer<byte @Nullable []> done);

    void close();
  }

  /** Another replica's {@link Export}, arriving. Each callback says whether all is well so far. */
  interface Import {
    void append(int part, byte[] bytes, Consumer<Boolean> done);

    /** Verifies the files, then replaces the store's contents with them atomically and durably. */
    void install(Consumer<Boolean> done);

    void abandon();
  }

  /** How far into the log the durable contents go. */
  Position position();

  byte @Nullable [] get(byte[] key);

  /**
   * As {@link #get} for each key but the journal's. It may pass over any, so it proves no absence.
   */
  default void getEach(List<byte[]> keys, ValueVisitor visitor) {
    for (int i = 0; i < keys.size(); i++) {
      byte[] value = get(keys.get(i));
      if (value != null) {
        visitor.visit(i, value);
      }
    }
  }

  /**
   * For each of these keys of one table, whether it surely has no row. It never waits for the disk,
   * so it may deny that of any.
   */
  default boolean[] rulesOut(byte[][] keys) {
    return new boolean[keys.length];
  }

  /**
   * Whether recent reads have had to wait for the disk, so that {@link #prefetch} is worthwhile.
   */
  default boolean cold() {
    return false;
  }

  /**
   * Reads rows off the loop, so that a {@link #get} of them soon afterwards need not wait. Says
   * whether any had to be read. Only then does it call {@code done}, in any order with other calls.
   */
  default boolean prefetch(List<byte[]> keys, Runnable done) {
    return false;
  }

  /**
   * Visits the rows from {@code from} up to but not including {@code to}. Like {@link #get}, it may
   * give rows that have expired.
   */
  void scan(byte[] from, byte[] to, RowVisitor visitor);

  /**
   * Saves the changes and the position atomically and durably, trying until it can. Until {@code
   * done}, reads may see all of them or none. If the store is already past {@code position}, it
   * changes nothing.
   *
   * @param time epoch milliseconds that have certainly passed
   */
  void checkpoint(Changes changes, Position position, long time, Runnable done);

  /**
   * Says that this time has certainly passed. Call it at every tick, so that rows expire on a shard
   * that commits nothing, because it is idle or its disks are full.
   */
  default void expire(long time) {}

  /**
   * Whatever has passed, keeps the rows that expire from this time on, but for the journal's. It
   * holds until the next call.
   */
  default void keepFrom(long time) {}

  /**
   * Says that the replica has held until now, or may still hold, data that was deleted at that
   * time, which may be {@link #UNDATED}.
   */
  default void removesLate(long deletedAt) {}

  /** Gives the latest checkpoint, or null if it can't be had now. */
  void export(Consumer<@Nullable Export> done);

  Import beginImport(List<Part> parts);

  /**
   * Takes an export of another store of this node as its contents, atomically and durably, without
   * copying it. Closes the export, and says whether it worked.
   */
  void adopt(Export copy, Consumer<Boolean> done);

  /** Sets the contents aside, and leaves the store empty at {@link Position#NONE}. */
  void discard(Runnable done);

  /**
   * Whether a read has failed with no {@linkplain DamagedException#proven proof} of damage. It
   * stays so until {@link #awaitReadable} calls back, since a handler may have caught the
   * exception.
   */
  default boolean unreadable() {
    return false;
  }

  /** Calls back once all earlier work is done, and that read works or the store is damaged. */
  void awaitReadable(Runnable done);

  /** Whether any read or background work has found damage. */
  boolean damaged();

  /** Why checkpoints are not being saved (such as a full disk), or null if all is well. */
  @Nullable String trouble();
}
