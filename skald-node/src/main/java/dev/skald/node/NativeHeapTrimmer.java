package dev.skald.node;

import com.sun.jna.Function;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/**
 * Gives freed native memory back to the kernel when the process nears its limit. The C library
 * keeps what each thread frees for that thread's later use, and the stores' cache is filled by many
 * threads in turn, so the process can otherwise hold several times the cache's size.
 */
final class NativeHeapTrimmer implements Runnable {
  static final long PERIOD_MILLIS = 200;

  private static final int TURNS_SKIPPED_WITH_ROOM = 4;
  private static final Path STATUS = Path.of("/proc/self/status");

  // From malloc.h.
  private static final int M_TRIM_THRESHOLD = -1;
  private static final int M_MMAP_THRESHOLD = -3;

  /**
   * A freed block of this size goes straight back to the kernel. Left alone, glibc raises that to
   * the largest block so far, and each arena keeps twice as much at its top, where no trim reaches.
   */
  private static final int THRESHOLD = 256 << 10;

  private final long limit;
  private final LongSupplier resident;
  private final Runnable trim;
  private long afterLastTrim;
  private int turnsToSkip;

  NativeHeapTrimmer(long limit) {
    this(limit, NativeHeapTrimmer::residentBytes, NativeHeapTrimmer::mallocTrim);
    callGlibc("mallopt", M_MMAP_THRESHOLD, THRESHOLD);
    callGlibc("mallopt", M_TRIM_THRESHOLD, THRESHOLD);
  }

  NativeHeapTrimmer(long limit, LongSupplier resident, Runnable trim) {
    this.limit = limit;
    this.resident = resident;
    this.trim = trim;
  }

  /** Call it every {@link #PERIOD_MILLIS}. Trimming takes time, so it waits for some growth. */
  @Override
  public void run() {
    if (turnsToSkip-- > 0) {
      return;
    }
    long now = resident.getAsLong();
    turnsToSkip = now < limit - limit / 4 ? TURNS_SKIPPED_WITH_ROOM : 0;
    afterLastTrim = Math.min(afterLastTrim, now);
    if (now > limit - limit / 8 && now > afterLastTrim + limit / 64) {
      trim.run();
      afterLastTrim = resident.getAsLong();
    }
  }

  /** Gives 0 on a system that does not say. */
  static long residentBytes() {
    try {
      return Files.readAllLines(STATUS).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }

  private static void mallocTrim() {
    callGlibc("malloc_trim", 0L);
  }

  private static void callGlibc(String name, Object... arguments) {
    try {
      Function.getFunction(Platform.C_LIBRARY_NAME, name).invokeInt(arguments);
    } catch (LinkageError notGlibc) {
      LoggerFactory.getLogger(NativeHeapTrimmer.class).debug("There is no {}", name, notGlibc);
    }
  }
}
