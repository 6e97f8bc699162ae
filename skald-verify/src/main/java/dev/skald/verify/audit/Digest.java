package dev.skald.verify.audit;

/** The contract's digest of the events that a customer has handled. It depends on their order. */
final class Digest {
  private Digest() {}

  static long next(long digest, long seq) {
    return (digest * 31 + seq) % 1_000_000_007;
  }

  /** After the events 1, 2, 3 and so on up to {@code count}. */
  static long ofAscending(long count) {
    long digest = 0;
    for (long seq = 1; seq <= count; seq++) {
      digest = next(digest, seq);
    }
    return digest;
  }
}
