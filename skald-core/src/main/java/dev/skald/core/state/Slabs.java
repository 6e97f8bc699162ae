package dev.skald.core.state;

import java.util.ArrayList;
import java.util.List;

/**
 * Space for bytes that live until a checkpoint. Under load it comes in arrays so large that the
 * collector never copies them, whereas an array for each batch would lengthen every pause.
 */
final class Slabs {
  /** Just under a power of two, so that with its header it fills whole regions of the heap. */
  private static final int LARGEST = (4 << 20) - 64;

  private final List<byte[]> slabs = new ArrayList<>();
  private int nextSize;
  private int used;

  /** {@code expectedBytes} is a guess at how much will be claimed in all. */
  Slabs(long expectedBytes) {
    nextSize = Math.clamp(expectedBytes, 1024, LARGEST);
  }

  /** Claims room at the end of the last slab, and returns its offset there. */
  int claim(int length) {
    if (slabs.isEmpty() || length > slabs.getLast().length - used) {
      slabs.add(new byte[Math.max(length, nextSize)]);
      nextSize = Math.min(4 * nextSize, LARGEST);
      used = 0;
    }
    used += length;
    return used - length;
  }

  int last() {
    return slabs.size() - 1;
  }

  byte[] get(int slab) {
    return slabs.get(slab);
  }
}
