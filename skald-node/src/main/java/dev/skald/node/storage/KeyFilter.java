package dev.skald.node.storage;

import static dev.skald.node.storage.FilterMemory.PAGE_WORDS;

import dev.skald.core.wire.Bytes;
import java.lang.invoke.VarHandle;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter over some of a store's keys. It rules out an absent key in a few memory accesses,
 * where RocksDB asks a filter for each sorted run. It grows by adding larger stages. When there is
 * no memory for that it switches itself off, and RocksDB's own filters do the job.
 *
 * <p>Any thread may call {@link #rulesOut}. All else is for the store's thread.
 */
final class KeyFilter {
  /** With this many keys in each word, about one absent key in 200 passes a stage. */
  private static final int KEYS_A_PAGE = 4 * PAGE_WORDS;

  /** With this many times as many, one in four passes, and the memory is better used elsewhere. */
  private static final int MOST_OVERFILL = 4;

  private static final LongBuffer[][] NO_STAGES = {};

  private final FilterMemory memory;
  private final Runnable makeRoom;

  /** The stages, once they hold every key. */
  private volatile LongBuffer @Nullable [][] complete;

  private LongBuffer[][] stages = NO_STAGES;
  private byte @Nullable [] cursor = Bytes.EMPTY;
  private boolean off;
  private long expectedKeys;
  private long keys;
  private long keysInLastStage;
  private long keysWhenLearned;

  /** {@code makeRoom} is asked to free some memory when there is too little. */
  KeyFilter(FilterMemory memory, Runnable makeRoom) {
    this.memory = memory;
    this.makeRoom = makeRoom;
  }

  static long hash(byte[] key) {
    return Bytes.hash(key, 0, key.length);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean rulesOut(long hash) {
    LongBuffer[][] asked = complete;
    if (asked == null || mayHold(asked, hash)) {
      return false;
    }
    // The pages may have gone to another filter while they were read.
    VarHandle.acquireFence();
    return complete == asked;
  }

  /** Must come before the row can be read. */
  void add(long hash) {
    // Asking the earlier stages too would save some room, and cost a cache miss for each.
    if (off || (stages.length > 0 && mayHold(stages[stages.length - 1], hash))) {
      return;
    }
    long pages = stages.length == 0 ? 0 : stages[stages.length - 1].length;
    if (keysInLastStage >= pages * KEYS_A_PAGE && keysInLastStage % KEYS_A_PAGE == 0) {
      if (!grow() && keysInLastStage >= MOST_OVERFILL * pages * KEYS_A_PAGE) {
        switchOff();
        return;
      }
    }
    LongBuffer[] stage = stages[stages.length - 1];
    long word = word(stage, hash);
    LongBuffer page = stage[(int) (word / PAGE_WORDS)];
    page.put((int) (word % PAGE_WORDS), page.get((int) (word % PAGE_WORDS)) | bits(hash));
    keys++;
    keysInLastStage++;
  }

  /** How many keys it holds, roughly. */
  long keys() {
    return keys;
  }

  /** How many keys it had when it had learned the stored ones. */
  long keysWhenLearned() {
    return keysWhenLearned;
  }

  boolean holdsMemory() {
    return stages.length > 0;
  }

  /** Sizes its first stage, if it has none yet. */
  void expect(long count) {
    expectedKeys = count;
  }

  /** The key from which it must go on learning what is stored, or null if there is no need. */
  byte @Nullable [] cursor() {
    return cursor;
  }

  /** It has been given the stored keys before {@code next}, or all of them if that is null. */
  void learnedUpTo(byte @Nullable [] next) {
    if (!off) {
      cursor = next;
      keysWhenLearned = keys;
      complete = next == null ? stages : null;
    }
  }

  /** Rules nothing out until it has learned the stored keys again. */
  void forget() {
    switchOff();
    off = false;
    cursor = Bytes.EMPTY;
    keys = 0;
  }

  /** Gives back its memory, and rules nothing out from now on. */
  void switchOff() {
    complete = null;
    Arrays.stream(stages).forEach(memory::giveBack);
    stages = NO_STAGES;
    keysInLastStage = 0;
    cursor = null;
    off = true;
  }

  private static boolean mayHold(LongBuffer[][] stages, long hash) {
    for (LongBuffer[] stage : stages) {
      if (mayHold(stage, hash)) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayHold(LongBuffer[] stage, long hash) {
    long word = word(stage, hash);
    return (~stage[(int) (word / PAGE_WORDS)].get((int) (word % PAGE_WORDS)) & bits(hash)) == 0;
  }

  private boolean grow() {
    long room = stages.length == 0 ? expectedKeys + expectedKeys / 4 : 3 * keys;
    long wanted = 1 + room / KEYS_A_PAGE;
    long least = Math.ceilDiv(wanted, 2 * MOST_OVERFILL);
    wanted = Math.max(wanted, memory.firstPages);
    LongBuffer[] stage = memory.take(least, wanted);
    if (stage.length == 0) {
      makeRoom.run();
      stage = memory.take(least, wanted);
    }
    if (stage.length == 0) {
      return false;
    }
    stages = Arrays.copyOf(stages, stages.length + 1);
    stages[stages.length - 1] = stage;
    keysInLastStage = 0;
    if (cursor == null) {
      complete = stages;
    }
    return true;
  }

  private static long word(LongBuffer[] stage, long hash) {
    return ((hash >>> 32) * stage.length * PAGE_WORDS) >>> 32;
  }

  private static long bits(long hash) {
    return 1L << hash
        | 1L << (hash >>> 6)
        | 1L << (hash >>> 12)
        | 1L << (hash >>> 18)
        | 1L << (hash >>> 24);
  }
}
