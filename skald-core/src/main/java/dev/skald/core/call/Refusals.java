package dev.skald.core.call;

import java.util.BitSet;

/**
 * The sagas that were refused in the last five to ten seconds, by hash, so that a client's retry
 * can be told from a new start. It is a Bloom filter, and takes memory only while there are any.
 */
final class Refusals {
  private static final int LOG_BITS = 20;
  private static final int PERIOD_SECONDS = 5;

  private BitSet recent = new BitSet(0);
  private BitSet earlier = new BitSet(0);
  private int seconds;

  void add(int hash) {
    recent.set(firstBit(hash));
    recent.set(secondBit(hash));
  }

  boolean contains(int hash) {
    return has(recent, hash) || has(earlier, hash);
  }

  boolean any() {
    return !recent.isEmpty() || !earlier.isEmpty();
  }

  void endSecond() {
    if (++seconds % PERIOD_SECONDS == 0) {
      earlier = recent;
      recent = new BitSet(0);
    }
  }

  private static boolean has(BitSet bits, int hash) {
    return bits.get(firstBit(hash)) && bits.get(secondBit(hash));
  }

  private static int firstBit(int hash) {
    return hash & ((1 << LOG_BITS) - 1);
  }

  private static int secondBit(int hash) {
    return (hash * 0x9E3779B9) >>> (Integer.SIZE - LOG_BITS);
  }
}
