package dev.skald.core.usercode;

/**
 * Makes a handler that has nearly used up its stack overflow before it enters the runtime. Inside,
 * the error could leave an index half built, or a lock held.
 */
public final class SpareStack {
  /**
   * These come to over 32 KiB, even where the compiler has merged them in pairs. That is several
   * times what the deepest read of a shard takes.
   */
  private static final int FRAMES = 256;

  /** Zeros, which the compiler can't know. */
  private static final long[] Z = new long[32];

  private SpareStack() {}

  /** Throws StackOverflowError unless there is room. */
  public static void require() {
    long unused = descend(FRAMES);
  }

  /**
   * All of a method's frames have one size. So each has room for the 32 longs that must outlive a
   * call in the last, and only the last pays for filling it.
   */
  private static long descend(long left) {
    if (left != 0) {
      return left < 0 ? 0 : descend(left - 1) + 1;
    }
    long a0 = Z[0], a1 = Z[1], a2 = Z[2], a3 = Z[3];
    long b0 = Z[4], b1 = Z[5], b2 = Z[6], b3 = Z[7];
    long c0 = Z[8], c1 = Z[9], c2 = Z[10], c3 = Z[11];
    long d0 = Z[12], d1 = Z[13], d2 = Z[14], d3 = Z[15];
    long e0 = Z[16], e1 = Z[17], e2 = Z[18], e3 = Z[19];
    long f0 = Z[20], f1 = Z[21], f2 = Z[22], f3 = Z[23];
    long g0 = Z[24], g1 = Z[25], g2 = Z[26], g3 = Z[27];
    long h0 = Z[28], h1 = Z[29], h2 = Z[30], h3 = Z[31];
    long all = descend(a0 - 1);
    all = mix(mix(all, a0, a1, a2, a3), b0, b1, b2, b3);
    all = mix(mix(all, c0, c1, c2, c3), d0, d1, d2, d3);
    all = mix(mix(all, e0, e1, e2, e3), f0, f1, f2, f3);
    return mix(mix(all, g0, g1, g2, g3), h0, h1, h2, h3);
  }

  /** No part of it can be worked out before {@code all} is known. */
  private static long mix(long all, long a, long b, long c, long d) {
    return (((all ^ a) + b) ^ c) + d;
  }
}
