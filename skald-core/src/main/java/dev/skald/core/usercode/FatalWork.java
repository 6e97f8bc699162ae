package dev.skald.core.usercode;

import dev.skald.api.Refusal;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.wire.Bytes;
import java.lang.invoke.VarHandle;
import java.nio.LongBuffer;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Notes each piece of work by its fingerprint, for as long as its code runs, in a page that
 * outlives the process. What the next process finds there joins its {@link Suspects}. Any thread
 * may use it.
 */
public final class FatalWork {
  /** The page begins with slots for running work, of which a free one holds 0. Suspects follow. */
  public static final int SLOTS = Storage.RUNNING_WORK_LONGS - 2 * Suspects.MOST;

  /** The last slots keep work that has run out of memory, which may yet halt the node. */
  private static final int SLOTS_KEPT = 8;

  private static final int NO_SLOT = -1;

  /** Keeps the slots that two shards try first off one cache line. */
  private static final int SPREAD = 16;

  public final Suspects suspects;

  private final LongBuffer page;
  private final AtomicIntegerArray taken = new AtomicIntegerArray(SLOTS - SLOTS_KEPT);
  private final AtomicInteger users = new AtomicInteger();

  /** The work that is in blocking code, by what tells whether its thread is ending the process. */
  private final Map<BooleanSupplier, Long> blocked = new ConcurrentHashMap<>();

  /** Reads what the last process left in {@code page}. */
  public FatalWork(LongBuffer page, long now) {
    this.page = page;
    suspects = new Suspects(page.slice(SLOTS, 2 * Suspects.MOST), now);
    IntStream.range(0, SLOTS)
        .mapToLong(page::get)
        .filter(work -> work != 0)
        .distinct()
        .forEach(suspects::diedIn);
    page.put(0, new long[SLOTS]);
  }

  /** For a leader that runs outside any cluster. */
  static FatalWork inMemory() {
    return new FatalWork(LongBuffer.allocate(Storage.RUNNING_WORK_LONGS), 0);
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
    return Math.floorMod(users.getAndAdd(SPREAD), taken.length());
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
    } catch (OutOfMemoryError exhausted) {
      keepNoted(work);
      throw exhausted;
    } finally {
      page.put(slot, 0);
      taken.setRelease(slot, 0);
    }
  }

  /**
   * Its own thread is often the first to find the heap full, and has left before the node halts.
   */
  private void keepNoted(long work) {
    page.put(keptSlot(work), work);
  }

  /** Where to note work that is no longer running, so that it counts as if it were. */
  public static int keptSlot(long work) {
    return SLOTS - 1 - Math.floorMod(work >> 1, SLOTS_KEPT);
  }

  private int takeSlot(int firstSlot) {
    for (int tried = 0; tried < taken.length(); tried++) {
      int slot = (firstSlot + tried) % taken.length();
      if (taken.compareAndSet(slot, 0, 1)) {
        return slot;
      }
    }
    return NO_SLOT;
  }

  /**
   * An attempt's continuations, which count as one piece of work, since the return of one clears no
   * other. Its blocking code is noted only if it is seen to exit, crash or run out of memory: sound
   * calls are blocked whenever a busy node stops.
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
      Callable<T> named = loop.namingInCrashes(work, code);
      return () -> {
        BooleanSupplier exiting = loop.watchForExit();
        blocked.put(exiting, work);
        try {
          return named.call();
        } catch (OutOfMemoryError exhausted) {
          keepNoted(work);
          throw exhausted;
        } finally {
          blocked.remove(exiting);
        }
      };
    }

    /** The attempt has run to its end. */
    public void acquit() {
      if (suspects.contains(work)) {
        suspects.acquit(work);
      }
    }
  }

  /** The node is stopping. Blames any blocking code that has called {@code System.exit}. */
  public void noteExits() {
    blocked.forEach(
        (exiting, work) -> {
          if (exiting.getAsBoolean()) {
            suspects.caught(work);
          }
        });
  }
}
