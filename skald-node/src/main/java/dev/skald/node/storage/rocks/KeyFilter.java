package dev.skald.node.storage.rocks;

import static dev.skald.node.storage.rocks.FilterMemory.PAGE_BYTES;
import static dev.skald.node.storage.rocks.FilterMemory.PAGE_WORDS;
import static java.util.Objects.requireNonNullElse;

import dev.skald.model.wire.Bytes;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter over some of a store's keys. It rules out an absent key in a few memory accesses,
 * where RocksDB asks a filter for each sorted run. It grows by adding larger stages, in each of
 * which a key's bits lie in two neighbouring words. When there is no memory for that it switches
 * itself off, and RocksDB's own filters do the job.
 *
 * <p>Any thread may call {@link #rulesOut} and {@link #keepRuledOut}. All else is for the store's
 * thread.
 */
final class KeyFilter {
  /** With this many keys in each word, about one absent key in 400 passes a stage. */
  private static final int KEYS_A_PAGE = 4 * PAGE_WORDS;

  /** With this many times as many, one in four passes, and the memory is better used elsewhere. */
  private static final int MOST_OVERFILL = 4;

  private static final int ADDED_AT_ONCE = 64;
  private static final LongBuffer[][] NO_STAGES = {};

  /** For each of these stages, a block of {@link KeyBlocks} before which all its keys lie. */
  private record Ends(LongBuffer[][] stages, int[] blocks) {}

  private final FilterMemory memory;
  private final Runnable makeRoom;

  /** The stages, once they hold every key. */
  private volatile LongBuffer @Nullable [][] complete;

  private volatile Ends ends = new Ends(NO_STAGES, new int[0]);

  private LongBuffer[][] stages = NO_STAGES;

  /** How many of the first stages can go once the stored keys have been learned again. */
  private int outgoing;

  private byte @Nullable [] cursor = Bytes.EMPTY;
  private boolean off;
  private long expectedKeys;
  private long keys;
  private long keysInLastStage;
  private long keysWhenLearned;

  /** The compiler would drop reads whose values went nowhere. */
  @SuppressWarnings("UnusedVariable")
  private long warmed;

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

  /** As {@link #rulesOut} for several keys. It clears {@code absent} for each that it may hold. */
  @SuppressWarnings("ReferenceEquality")
  void keepRuledOut(long[] hashes, boolean[] absent) {
    LongBuffer[][] asked = complete;
    for (LongBuffer[] stage : requireNonNullElse(asked, NO_STAGES)) {
      touch(stage, hashes, hashes.length);
      for (int i = 0; i < hashes.length; i++) {
        absent[i] &= !mayHold(stage, hashes[i]);
      }
    }
    VarHandle.acquireFence();
    if (asked == null || complete != asked) {
      Arrays.fill(absent, false);
    }
  }

  /**
   * A block before which the key lies, if it is stored at all. Most absent keys that pass do so in
   * a full stage, and so need not be sought among the many recent runs. Any thread may call it.
   */
  @SuppressWarnings("ReferenceEquality")
  int endOf(long hash) {
    Ends known = ends;
    int end = 0;
    for (int i = 0; i < known.stages.length; i++) {
      end = mayHold(known.stages[i], hash) ? Math.max(end, known.blocks[i]) : end;
    }
    VarHandle.acquireFence();
    return complete == known.stages ? end : Integer.MAX_VALUE;
  }

  /** Every key that it has been given lies before that block, or else will be given again. */
  @SuppressWarnings("ReferenceEquality")
  void noteEnd(int block) {
    Ends before = ends;
    int[] blocks = new int[stages.length];
    for (int i = 0; i < blocks.length; i++) {
      boolean wasFull = i < before.stages.length - 1 && before.stages[i] == stages[i];
      blocks[i] = i == blocks.length - 1 ? Integer.MAX_VALUE : wasFull ? before.blocks[i] : block;
    }
    ends = new Ends(stages, blocks);
  }

  /** Must come before the row can be read. */
  void add(long hash) {
    if (off || (keysInLastStage % KEYS_A_PAGE == 0 && !ensureRoom())) {
      return;
    }
    // Asking the earlier stages too would save some room, and cost a cache miss for each.
    LongBuffer[] stage = stages[stages.length - 1];
    long word = word(stage, hash);
    LongBuffer page = stage[(int) (word / PAGE_WORDS)];
    int at = (int) (word % PAGE_WORDS);
    long missing = missingBits(page, at, hash);
    page.put(at, page.get(at) | bits(hash)).put(at + 1, page.get(at + 1) | bits(hash >>> 18));
    // No branch waits for the page, so the cache misses of successive keys overlap.
    keys += Long.signum(Long.bitCount(missing));
    keysInLastStage += Long.signum(Long.bitCount(missing));
  }

  /** Adds the hashes that fill the first {@code length} of these bytes. */
  void addAll(byte[] hashes, int length) {
    long[] group = new long[ADDED_AT_ONCE];
    for (int at = 0; at < length; ) {
      int count = 0;
      for (; count < group.length && at < length; at += Long.BYTES) {
        group[count++] = Bytes.getLong(hashes, at);
      }
      if (holdsMemory()) {
        touch(stages[stages.length - 1], group, count);
      }
      for (int i = 0; i < count; i++) {
        add(group[i]);
      }
    }
  }

  /** This loop is short and never waits, so the cache misses of all the keys overlap. */
  private void touch(LongBuffer[] stage, long[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long word = word(stage, hashes[i]);
      sum += stage[(int) (word / PAGE_WORDS)].get((int) (word % PAGE_WORDS));
    }
    warmed = sum;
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

  long bytes() {
    return Arrays.stream(stages).mapToLong(stage -> stage.length).sum() * PAGE_BYTES;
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
    if (off) {
      return;
    }
    cursor = next;
    if (next == null) {
      LongBuffer[][] old = Arrays.copyOf(stages, outgoing);
      stages = Arrays.copyOfRange(stages, outgoing, stages.length);
      complete = stages;
      Arrays.stream(old).forEach(memory::giveBack);
      outgoing = 0;
      keysWhenLearned = keys;
    }
  }

  /**
   * Starts to learn the stored keys again, in one stage, to be rid of those that have gone. If
   * there is memory for both, it goes on ruling keys out meanwhile. It must not be learning
   * already.
   */
  void renew() {
    keys = 0;
    keysWhenLearned = 0;
    if (holdsMemory() && grow()) {
      outgoing = stages.length - 1;
      cursor = Bytes.EMPTY;
    } else {
      forget();
    }
  }

  /** Rules nothing out until it has learned the stored keys again. */
  void forget() {
    switchOff();
    off = false;
    cursor = Bytes.EMPTY;
    keys = 0;
    keysWhenLearned = 0;
  }

  /** Gives back its memory, and rules nothing out from now on. */
  void switchOff() {
    complete = null;
    Arrays.stream(stages).forEach(memory::giveBack);
    stages = NO_STAGES;
    outgoing = 0;
    keysInLastStage = 0;
    cursor = null;
    off = true;
  }

  /** It must not be learning. */
  void writeTo(DataOutput out) throws IOException {
    out.writeBoolean(off);
    out.writeLong(keys);
    out.writeLong(keysInLastStage);
    out.writeInt(stages.length);
    byte[] bytes = new byte[PAGE_BYTES];
    for (LongBuffer[] stage : stages) {
      out.writeInt(stage.length);
      for (LongBuffer page : stage) {
        ByteBuffer.wrap(bytes).asLongBuffer().put(0, page, 0, PAGE_WORDS);
        out.write(bytes);
      }
    }
  }

  /**
   * Fills an empty filter with what {@link #writeTo} wrote. It rules nothing out until it is told
   * that it has {@linkplain #learnedUpTo learned} all.
   */
  void readFrom(DataInput in) throws IOException {
    if (in.readBoolean()) {
      switchOff();
    }
    keys = in.readLong();
    keysInLastStage = in.readLong();
    byte[] bytes = new byte[PAGE_BYTES];
    for (int left = in.readInt(); left > 0; left--) {
      if (!addStage(memory.takeExactly(in.readInt()))) {
        throw new IOException("they need more memory than is free");
      }
      for (LongBuffer page : stages[stages.length - 1]) {
        in.readFully(bytes);
        page.put(0, ByteBuffer.wrap(bytes).asLongBuffer(), 0, PAGE_WORDS);
      }
    }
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
    return missingBits(stage[(int) (word / PAGE_WORDS)], (int) (word % PAGE_WORDS), hash) == 0;
  }

  /** Grows if the last stage is full. Says whether it is still switched on. */
  private boolean ensureRoom() {
    long room = holdsMemory() ? (long) stages[stages.length - 1].length * KEYS_A_PAGE : 0;
    if (keysInLastStage >= room && !grow() && keysInLastStage >= MOST_OVERFILL * room) {
      switchOff();
    }
    return !off;
  }

  private boolean grow() {
    long room =
        keys == 0
            ? expectedKeys + expectedKeys / 4
            : Math.max(3 * (keys - keysWhenLearned), keys / 2);
    long wanted = 1 + room / KEYS_A_PAGE;
    long least = Math.ceilDiv(wanted, 2 * MOST_OVERFILL);
    wanted = Math.max(wanted, memory.firstPages);
    LongBuffer[] stage = memory.take(least, wanted);
    if (stage.length == 0) {
      makeRoom.run();
      stage = memory.take(least, wanted);
    }
    if (!addStage(stage)) {
      return false;
    }
    keysInLastStage = 0;
    if (complete != null) {
      complete = stages;
    }
    return true;
  }

  private boolean addStage(LongBuffer[] stage) {
    if (stage.length > 0) {
      stages = Arrays.copyOf(stages, stages.length + 1);
      stages[stages.length - 1] = stage;
    }
    return stage.length > 0;
  }

  /** The first of a key's two words. */
  private static long word(LongBuffer[] stage, long hash) {
    return ((hash >>> 32) * stage.length * PAGE_WORDS) >>> 32 & -2;
  }

  private static long missingBits(LongBuffer page, int at, long hash) {
    return (~page.get(at) & bits(hash)) | (~page.get(at + 1) & bits(hash >>> 18));
  }

  private static long bits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
  }
}
