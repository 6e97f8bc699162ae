package dev.skald.node.thread;

import com.sun.jna.LastErrorException;
import java.util.Arrays;
import java.util.BitSet;

/** The cores that each thread of this process may run on, by its id in the Linux kernel. */
public final class Affinity {
  /** Enough for the 8,192 cores that a kernel can be built for. */
  private static final int MASK_LONGS = 128;

  private static final long MASK_BYTES = MASK_LONGS * Long.BYTES;
  private static final int NO_SUCH_THREAD = 3;

  private Affinity() {}

  /** It is empty if the thread has ended. */
  public static BitSet of(int thread) {
    long[] mask = new long[MASK_LONGS];
    callUnlessEnded("sched_getaffinity", thread, mask);
    return BitSet.valueOf(mask);
  }

  /** The threads that this one starts inherit the cores. */
  public static void set(int thread, BitSet cores) {
    callUnlessEnded("sched_setaffinity", thread, Arrays.copyOf(cores.toLongArray(), MASK_LONGS));
  }

  private static void callUnlessEnded(String function, int thread, long[] mask) {
    try {
      LibC.call(function, thread, MASK_BYTES, mask);
    } catch (LastErrorException e) {
      if (e.getErrorCode() != NO_SUCH_THREAD) {
        throw e;
      }
    }
  }
}
