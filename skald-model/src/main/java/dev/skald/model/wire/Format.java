package dev.skald.model.wire;

/**
 * The versions of the encoding of everything that nodes store and send each other. Release 0.1.0
 * has version 1, 0.2.0 has version 2, and so on up to 0.7.0, which has version 7. {@code
 * docs/compatibility.md} has the policy.
 *
 * <p>A node writes the version that its cluster has agreed on, which may be below {@link #newest}.
 * The bounds are methods, so that the compiler copies them into no other class.
 */
public final class Format {
  /**
   * The first version with {@link Fields}. Nothing that 0.5.0 can't read is written until {@code
   * writes(Format.V6)} holds, of a leader's rows or of a node's agreement.
   */
  public static final int V6 = 6;

  /**
   * Nothing that 0.6.0 can't read is written until {@code writes(Format.V7)} holds, of a leader's
   * rows or of a node's agreement.
   */
  public static final int V7 = 7;

  private Format() {}

  /** The oldest version of stored data that this release reads. */
  public static int oldestRead() {
    return 1;
  }

  /** The oldest version that this release writes and sends, until its cluster agrees on a newer. */
  public static int oldestWritten() {
    return 6;
  }

  /**
   * The last version whose rows a leader must rewrite before it serves. A shard's batches bear it
   * until that is done. Later versions' rows are converted as they are read.
   */
  public static int unmigrated() {
    return 3;
  }

  /** The newest version that this release reads and writes. */
  public static int newest() {
    return 7;
  }

  public static boolean isReadable(int version) {
    return version >= oldestRead() && version <= newest();
  }

  /** How to upgrade a cluster that writes a version below {@link #oldestWritten}. */
  public static String routeFromOlder() {
    return "Back the cluster up and stop all its nodes with the release that they run."
        + " Then run skald upgrade with this release, and start them";
  }
}
