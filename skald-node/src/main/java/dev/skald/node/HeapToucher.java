package dev.skald.node;

import com.sun.jna.Pointer;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Touches each page of a heap of fixed size while the node starts. A collection that had to fault
 * in the pages that it copies to would pause for 100 to 300 ms. The JVM's own {@code
 * AlwaysPreTouch} does the same, but runs nothing else until it has finished, which can take
 * seconds.
 */
public final class HeapToucher {
  private static final int PAGE = 4096;

  /** One huge page. A longer step would hold up a busy loop that shares its core. */
  private static final long STEP = 2L << 20;

  private static final int REST_FACTOR = 7;
  private static final VarHandle INTS =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final Pattern ANONYMOUS =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0\\s*");

  private record Range(long start, long end) {}

  private HeapToucher() {}

  /**
   * Before Linux 6.6, a page fault holds up every thread that maps memory, as a start does often.
   */
  public static boolean isSupported() {
    Matcher version = Pattern.compile("(\\d+)\\.(\\d+)").matcher(System.getProperty("os.version"));
    return System.getProperty("os.name").equals("Linux")
        && version.lookingAt()
        && Integer.parseInt(version.group(1)) * 1000 + Integer.parseInt(version.group(2)) >= 6006;
  }

  /** Starts on a thread of its own. */
  static void touchSoon() {
    if (isSupported()) {
      Thread.ofPlatform().name("skald-heap-touch").daemon().start(HeapToucher::touch);
    }
  }

  private static void touch() {
    try {
      if (heapNeverShrinks()) {
        touch(findHeap());
      }
    } catch (IOException | IllegalArgumentException | LinkageError e) {
      LoggerFactory.getLogger(HeapToucher.class)
          .warn(
              "The heap can't be touched ahead of need, so early collections may be slow unless the"
                  + " JVM has -XX:+AlwaysPreTouch: {}",
              e.toString());
    }
  }

  /**
   * The collector puts new objects at the top, so that end is needed at once. Old ones fill the
   * rest slowly, from the bottom. Where faults are costly, as in a virtual machine, touching those
   * at full speed would take a core for the very seconds in which the node is short of them.
   */
  private static void touch(Range heap) {
    long young = Math.max(heap.start, heap.end - Long.parseLong(option("NewSize")));
    for (long end = heap.end; end > young; end -= STEP) {
      touch(Math.max(young, end - STEP), end);
    }
    for (long start = heap.start; start < young; start += STEP) {
      long began = System.nanoTime();
      touch(start, Math.min(young, start + STEP));
      LockSupport.parkNanos(REST_FACTOR * (System.nanoTime() - began));
    }
  }

  /** Adding zero atomically changes nothing, whoever else writes there. The JVM does it so too. */
  private static void touch(long start, long end) {
    ByteBuffer memory = new Pointer(start).getByteBuffer(0, end - start);
    for (int offset = 0; offset < memory.capacity(); offset += PAGE) {
      int unused = (int) INTS.getAndAdd(memory, offset, 0);
    }
  }

  /** To touch a page that the collector has given back would crash the process. */
  private static boolean heapNeverShrinks() {
    return option("UseG1GC").equals("true") && option("MinHeapSize").equals(option("MaxHeapSize"));
  }

  private static String option(String name) {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .getVMOption(name)
        .getValue();
  }

  /** The JVM does not say where its heap is. It is one mapping, less a few archived objects. */
  private static Range findHeap() throws IOException {
    long size = Runtime.getRuntime().maxMemory();
    List<Range> found =
        Files.readAllLines(Path.of("/proc/self/maps")).stream()
            .map(ANONYMOUS::matcher)
            .filter(Matcher::matches)
            .map(
                line ->
                    new Range(
                        Long.parseUnsignedLong(line.group(1), 16),
                        Long.parseUnsignedLong(line.group(2), 16)))
            .filter(range -> range.end - range.start > size / 2)
            .toList();
    // A larger one has been merged with a neighbour, which its owner could unmap.
    if (found.size() != 1 || found.getFirst().end - found.getFirst().start > size) {
      throw new IOException("the heap can't be told from the process's other memory");
    }
    return found.getFirst();
  }
}
