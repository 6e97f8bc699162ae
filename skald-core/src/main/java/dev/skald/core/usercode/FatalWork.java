package dev.skald.core.usercode;

import dev.skald.api.Refusal;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.wire.Bytes;
import java.lang.invoke.VarHandle;
import java.nio.LongBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Counts how often this node's process has ended in the middle of each piece of work. Work is noted
 * by its fingerprint, for as long as its code runs, in a page that outlives the process. Any thread
 * may use it.
 *
 * <p>No count proves guilt, since a process can be killed at any moment. So a count only ever makes
 * work wait, and a page that is lost, stale or damaged can only cost time.
 */
public final class FatalWork {
  /** The page ends with this many pairs of a fingerprint and its count, the latest first. */
  private static final int SUSPECTS = 64;

  /** It begins with slots for the fingerprints of running work. A free one holds 0. */
  private static final int SLOTS = Storage.RUNNING_WORK_LONGS - 2 * SUSPECTS;

  private static final int NO_SLOT = -1;

  /** Keeps the slots that two shards try first off one cache line. */
  private static final int SPREAD = 16;

  /** By the number of deaths. One is what any kill leaves. */
  private static final long[] WAIT_MILLIS = {0, 0, 30_000, 600_000, 3_600_000};

  private final LongBuffer page;
  private final AtomicIntegerArray taken = new AtomicIntegerArray(SLOTS);
  private final AtomicInteger users = new AtomicInteger();
  private final Map<Long, Long> deaths = new ConcurrentHashMap<>();

  /** The work that is in blocking code, by what tells whether its thread is ending the process. */
  private final Map<BooleanSupplier, Long> blocked = new ConcurrentHashMap<>();

  /** Reads what the last process left in {@code page}. */
  public FatalWork(LongBuffer page) {
    this.page = page;
    Map<Long, Long> earlier = new LinkedHashMap<>();
    for (int at = SLOTS; at < SLOTS + 2 * SUSPECTS; at += 2) {
      earlier.put(page.get(at), Math.clamp(page.get(at + 1), 0L, WAIT_MILLIS.length - 1L));
    }
    Map<Long, Long> latestFirst = new LinkedHashMap<>();
    for (int slot = 0; slot < SLOTS; slot++) {
      latestFirst.put(page.get(slot), earlier.getOrDefault(page.get(slot), 0L) + 1);
      page.put(slot, 0);
    }
    earlier.forEach(latestFirst::putIfAbsent);
    latestFirst.entrySet().removeIf(suspect -> suspect.getKey() == 0 || suspect.getValue() == 0);
    var suspects = latestFirst.entrySet().iterator();
    for (int at = SLOTS; at < SLOTS + 2 * SUSPECTS; at += 2) {
      Map.Entry<Long, Long> suspect = suspects.hasNext() ? suspects.next() : Map.entry(0L, 0L);
      page.put(at, suspect.getKey()).put(at + 1, suspect.getValue());
      if (suspect.getKey() != 0) {
        deaths.put(suspect.getKey(), suspect.getValue());
      }
    }
  }

  /** For a leader that runs outside any cluster. */
  static FatalWork inMemory() {
    return new FatalWork(LongBuffer.allocate(Storage.RUNNING_WORK_LONGS));
  }

  /** Names a run of some code on some input, in the same way in each process. It is never 0. */
  long fingerprint(Address owner, CodeName code, byte[] input) {
    long names = (long) owner.checksum() << 32 | Integer.toUnsignedLong(code.name().hashCode());
    return (31 * names + Bytes.mix(checksum(input))) << 1 | 1;
  }

  /** Two inputs that share one can only make each other wait, so it may be weak. */
  static long checksum(byte[] input) {
    CRC32C crc = new CRC32C();
    crc.update(input, 0, input.length);
    return crc.getValue();
  }

  /** Gives a leader the slot at which to begin looking for a free one. */
  int firstSlot() {
    return Math.floorMod(users.getAndAdd(SPREAD), SLOTS);
  }

  /** Runs the work's code. It goes unnoted if threads that never returned have all the slots. */
  <T extends @Nullable Object> T noting(long work, int firstSlot, UserCode.Code<T> code)
      throws Refusal, Failure {
    int slot = takeSlot(firstSlot);
    if (slot == NO_SLOT) {
      return code.run();
    }
    try {
      page.put(slot, work);
      VarHandle.releaseFence(); // Nothing in this process reads it, so it could be left out.
      return code.run();
    } finally {
      page.put(slot, 0);
      taken.setRelease(slot, 0);
    }
  }

  private int takeSlot(int firstSlot) {
    for (int tried = 0; tried < SLOTS; tried++) {
      int slot = (firstSlot + tried) % SLOTS;
      if (taken.compareAndSet(slot, 0, 1)) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  /**
   * An attempt's continuations, which count as one piece of work, since the return of one clears no
   * other. Its blocking code is noted only if it is seen to end the process: sound calls are
   * blocked whenever a busy node stops.
   */
  public final class Sequel {
    private final long work;
    private final int firstSlot;

    Sequel(long work, int firstSlot) {
      this.work = work;
      this.firstSlot = firstSlot;
    }

    public <T> T run(UserCode.Code<T> continuations) throws Refusal, Failure {
      return noting(work, firstSlot, continuations);
    }

    public <T> Callable<T> blocking(Callable<T> code, Loop loop) {
      return () -> {
        BooleanSupplier exiting = loop.watchForExit();
        blocked.put(exiting, work);
        try {
          return code.call();
        } finally {
          blocked.remove(exiting);
        }
      };
    }

    /** The attempt has run to its end. */
    public void acquit() {
      if (suspects(work)) {
        FatalWork.this.acquit(work);
      }
    }
  }

  /** The node is stopping. Notes any blocking code that has called {@code System.exit}. */
  public void noteExits() {
    blocked.forEach(
        (exiting, work) -> {
          int slot = exiting.getAsBoolean() ? takeSlot(0) : NO_SLOT;
          if (slot != NO_SLOT) {
            page.put(slot, work);
          }
        });
  }

  /** Whether the process has ended in that work since a run of it last committed here. */
  boolean suspects(long work) {
    return !deaths.isEmpty() && deaths.containsKey(work);
  }

  /**
   * How long each leader on this node makes the work wait. It varies with the work, to part a
   * culprit from what happened to run beside it.
   */
  long waitMillis(long work) {
    long least = WAIT_MILLIS[(int) Math.min(deaths.getOrDefault(work, 0L), WAIT_MILLIS.length - 1)];
    return least + Math.floorMod(work, least + 1) / 2;
  }

  /** A run of the work has committed. */
  void acquit(long work) {
    deaths.remove(work);
    for (int at = SLOTS; at < SLOTS + 2 * SUSPECTS; at += 2) {
      if (page.get(at) == work) {
        page.put(at + 1, 0);
      }
    }
  }
}
