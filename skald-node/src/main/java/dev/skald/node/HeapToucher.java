package dev.skald.node;

import com.sun.jna.Function;
import com.sun.jna.LastErrorException;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Has Linux back a heap of fixed size with memory while the node starts. A collection that had to
 * fault in the pages that it copies to would pause for 100 to 300 ms. The JVM's own {@code
 * AlwaysPreTouch} does the same, but runs nothing else until it has finished.
 */
public final class HeapToucher {
  /** It faults pages in as a write would, and leaves their contents alone. */
  private static final int MADV_POPULATE_WRITE = 23;

  /** Nothing can be mapped during a call, so each is short. */
  private static final long STEP = 2L << 20;

  private static final Pattern ANONYMOUS =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0\\s*");

  record Range(long start, long end) {}

  private HeapToucher() {}

  /** Whether this machine's kernel can do it, which Linux can from 5.14. */
  public static boolean isSupported() {
    Matcher version = Pattern.compile("(\\d+)\\.(\\d+)").matcher(System.getProperty("os.version"));
    return System.getProperty("os.name").equals("Linux")
        && version.lookingAt()
        && Integer.parseInt(version.group(1)) * 1000 + Integer.parseInt(version.group(2)) >= 5014;
  }

  /** Starts on a thread of its own. A heap that is meant to grow is left alone. */
  static void touchSoon() {
    Runtime runtime = Runtime.getRuntime();
    if (runtime.totalMemory() == runtime.maxMemory() && isSupported()) {
      Thread.ofPlatform().name("skald-heap-touch").daemon().start(HeapToucher::touch);
    }
  }

  private static void touch() {
    try {
      List<String> maps = Files.readAllLines(Path.of("/proc/self/maps"));
      Range heap =
          heapIn(maps, Runtime.getRuntime().maxMemory())
              .orElseThrow(() -> new IOException("no mapping has the heap's size"));
      Function advise =
          Function.getFunction(Platform.C_LIBRARY_NAME, "madvise", Function.THROW_LAST_ERROR);
      // The collector puts new objects at the top, so that end is needed first.
      for (long end = heap.end; end > heap.start; end -= STEP) {
        long start = Math.max(heap.start, end - STEP);
        advise.invokeInt(new Object[] {start, end - start, MADV_POPULATE_WRITE});
      }
    } catch (IOException | LastErrorException | LinkageError e) {
      LoggerFactory.getLogger(HeapToucher.class)
          .warn(
              "The heap can't be touched ahead of need, so early collections may be slow unless the"
                  + " JVM has -XX:+AlwaysPreTouch: {}",
              e.toString());
    }
  }

  /** The JVM does not say where its heap is, but no other mapping is anywhere near its size. */
  static Optional<Range> heapIn(List<String> maps, long size) {
    return maps.stream()
        .map(ANONYMOUS::matcher)
        .filter(Matcher::matches)
        .map(
            line ->
                new Range(
                    Long.parseUnsignedLong(line.group(1), 16),
                    Long.parseUnsignedLong(line.group(2), 16)))
        .filter(range -> Math.abs(range.end - range.start - size) < size / 4)
        .findFirst();
  }
}
