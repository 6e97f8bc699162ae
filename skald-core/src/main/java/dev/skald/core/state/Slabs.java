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
  /** Just under a power of two, so that with its header it fills whole regions of the heap. */
  private static final int LARGEST = (4 << 20) - 64;

  private final List<Output> slabs = new ArrayList<>();
  private int nextSize;
  private long bytes;

  /** {@code expectedBytes} is a guess at how much will be added in all. */
  Slabs(long expectedBytes) {
    nextSize = Math.clamp(expectedBytes, 1024, LARGEST);
  }

  /** Copies what {@code in} has left into one slab. */
  void add(Input in) {
    int length = in.remaining();
    if (slabs.isEmpty() || length > slabs.getLast().array().length - slabs.getLast().size()) {
      slabs.add(new Output(Math.max(length, nextSize)));
      nextSize = Math.min(4 * nextSize, LARGEST);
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

  /** How much has been added. */
  long bytes() {
    return bytes;
  }

  /** How much of that slab is filled. */
  int length(int slab) {
    return slabs.get(slab).size();
  }

  byte[] get(int slab) {
    return slabs.get(slab).array();
  }
}
