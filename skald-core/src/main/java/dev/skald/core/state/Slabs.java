package dev.skald.core.state;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;

/**
 * Space for bytes that live until a checkpoint. Under load it comes in arrays so large that the
 * collector never copies them, whereas an array for each batch would lengthen every pause.
 */
final class Slabs {
  private static final int HEADER = 64;
  private static final int SMALLEST = 1024;

  /** Of a small heap. An array of over half of one takes whole regions. */
  private static final int REGION = 1 << 20;

  /** Just under a power of two, so that with its header it fills whole regions of the heap. */
  private static final int LARGEST = (4 << 20) - HEADER;

  private final List<Output> slabs = new ArrayList<>();
  private final int largest;
  private int nextSize;
  private long capacity;
  private long bytes;

  /**
   * {@code expectedBytes} is a guess at how much will be added in all. No more than {@code
   * mostSpare} is taken ahead of need.
   */
  Slabs(long expectedBytes, int mostSpare) {
    largest = Math.clamp(Integer.highestOneBit(mostSpare) - HEADER, SMALLEST, LARGEST);
    nextSize = Math.clamp(expectedBytes, SMALLEST, largest);
  }

  /** Copies what {@code in} has left into one slab. */
  void add(Input in) {
    int length = in.remaining();
    if (slabs.isEmpty() || length > slabs.getLast().array().length - slabs.getLast().size()) {
      int size = Math.max(length, nextSize);
      slabs.add(new Output(size));
      capacity += size > REGION / 2 ? Math.ceilDiv(size, REGION) * (long) REGION : size;
      nextSize = Math.min(4 * nextSize, largest);
    }
    slabs.getLast().raw(in.array(), in.position(), length);
    bytes += length;
  }

  /**
   * Lets go of the arrays. The next young collection frees a large array only if nothing old refers
   * to it, not even garbage. Otherwise they pile up until the whole heap is marked.
   */
  void release() {
    slabs.forEach(Output::release);
    slabs.clear();
  }

  /** How much of the heap it takes. */
  long heapBytes() {
    return capacity;
  }

  /** How much has been added. */
  long bytes() {
    return bytes;
  }

  int count() {
    return slabs.size();
  }

  /** How much of that slab is filled. */
  int length(int slab) {
    return slabs.get(slab).size();
  }

  byte[] get(int slab) {
    return slabs.get(slab).array();
  }
}
