package dev.skald.node.storage.rocks;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The memory of a node's key filters, in pages outside the heap. A page is allocated when it is
 * first needed and then reused, because only the collector could free it.
 */
final class FilterMemory {
  static final int PAGE_WORDS = 1 << 12;
  static final int PAGE_BYTES = PAGE_WORDS * Long.BYTES;

  /** A filter starts with this many pages, if it can. Each further stage slows it down. */
  final long firstPages;

  private final ArrayDeque<LongBuffer> spare = new ArrayDeque<>();
  private long pagesLeft;

  FilterMemory(long bytes) {
    pagesLeft = bytes / PAGE_BYTES;
    firstPages = pagesLeft / 256;
  }

  /**
   * Gives up to {@code wanted} zeroed pages, or none if it can't give {@code least}. It never gives
   * more than a quarter of what is left, so that one filter can't starve the others.
   */
  LongBuffer[] take(long least, long wanted) {
    return takeShare(least, wanted, 4);
  }

  /** Gives that many zeroed pages, or none. It is for a filter that had them before a restart. */
  LongBuffer[] takeExactly(int count) {
    return takeShare(Math.max(1, count), count, 1);
  }

  private LongBuffer[] takeShare(long least, long wanted, int share) {
    LongBuffer[] pages;
    synchronized (this) {
      long count = Math.min(wanted, pagesLeft / share);
      pages = new LongBuffer[count < least ? 0 : (int) count];
      pagesLeft -= pages.length;
      for (int i = 0; i < pages.length && !spare.isEmpty(); i++) {
        pages[i] = spare.removeFirst();
      }
    }
    long[] zeros = new long[pages.length == 0 ? 0 : PAGE_WORDS];
    for (int i = 0; i < pages.length; i++) {
      pages[i] = pages[i] == null ? allocate() : pages[i].put(0, zeros);
    }
    return pages;
  }

  synchronized void giveBack(LongBuffer[] pages) {
    spare.addAll(List.of(pages));
    pagesLeft += pages.length;
  }

  private static LongBuffer allocate() {
    return ByteBuffer.allocateDirect(PAGE_BYTES).order(ByteOrder.nativeOrder()).asLongBuffer();
  }
}
