package dev.skald.model.wire;

/**
 * The versions of the encoding of everything that nodes store and send each other. Release 0.1.0
 * has version 1, 0.2.0 has version 2, and so on up to 0.5.0, which has version 5. {@code
 * docs/compatibility.md} has the policy.
 *
 * <p>A node writes the version that its cluster has agreed on, which may be below {@link #newest}.
 * The bounds are methods, so that the compiler copies them into no other class.
 */
public final class Format {

  private Format() {}

  /** The oldest version of stored data that this release reads. */
  public static int oldestRead() {
    return 1;
  }

  /** The oldest version that this release writes and sends, until its cluster agrees on a newer. */
  public static int oldestWritten() {
    return 4;
  }

  /** What a shard's batches bear until the last of its migration from an earlier version. */
  public static int unmigrated() {
    return oldestWritten() - 1;
  }

  /** The newest version that this release reads and writes. */
  public static int newest() {
    return 5;
  }

  public static boolean isReadable(int version) {
    return version >= oldestRead() && version <= newest();
  }

  /** Whether a peer that writes the versions in this range has one in common with this release. */
  public static boolean overlaps(int oldest, int newest) {
    return Math.max(oldest, oldestWritten()) <= Math.min(newest, newest());
  }
}
