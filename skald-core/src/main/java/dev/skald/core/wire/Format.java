package dev.skald.core.wire;

/**
 * The versions of the encoding of everything that nodes store and send each other. Release 0.1.0
 * has version 1, and release 0.2.0 has version 2. {@code docs/compatibility.md} has the policy.
 */
public final class Format {
  /** The oldest version of stored data that this release reads. */
  public static final int OLDEST_STORED = 1;

  /** The newest version that this release reads and writes. */
  public static final int NEWEST = 2;

  private Format() {}

  public static boolean isReadable(int version) {
    return version >= OLDEST_STORED && version <= NEWEST;
  }
}
