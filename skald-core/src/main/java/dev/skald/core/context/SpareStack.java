package dev.skald.core.context;

/**
 * Makes a handler that has nearly used up its stack overflow before it enters the runtime. Inside,
 * the error could leave an index half built, or a lock held.
 */
public final class SpareStack {
  /**
   * A frame has eight longs that outlive its call, so that even compiled frames come to over 32
   * KiB. That is several times what the deepest read of a shard takes.
   */
  private static final int FRAMES = 512;

  private SpareStack() {}

  /** Throws StackOverflowError unless there is room. */
  public static void require() {
    long unused = descend(FRAMES, 0, 1, 2, 3, 4, 5, 6, 7);
  }

  private static long descend(
      int left, long a, long b, long c, long d, long e, long f, long g, long h) {
    if (left == 0) {
      return 0;
    }
    long below = descend(left - 1, a + 1, b + 1, c + 1, d + 1, e + 1, f + 1, g + 1, h + 1);
    return ((below ^ a) + (below ^ b) + (below ^ c) + (below ^ d))
        | ((below ^ e) + (below ^ f) + (below ^ g) + (below ^ h));
  }
}
