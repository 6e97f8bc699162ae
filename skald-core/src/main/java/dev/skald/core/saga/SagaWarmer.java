package dev.skald.core.saga;

/**
 * Draws the resident sagas that are about to be answered into the processor's cache. A turn would
 * wait for each of its saga's objects in turn. These loops are so short that the processor fetches
 * those of many sagas at once. Only speed depends on it: see journal/overlapping-cache-misses.md.
 */
final class SagaWarmer {
  private static final int MOST_SAGAS = 32;

  /** A wide saga is answered so often that it stays in the cache. */
  private static final int MOST_BRANCHES = 8;

  private final ResidentSagas resident;
  private final int[] hashes = new int[MOST_SAGAS];
  private int count;

  /** Java has no prefetch, and the compiler would drop a read whose value went nowhere. */
  @SuppressWarnings("UnusedVariable")
  private long read;

  SagaWarmer(ResidentSagas resident) {
    this.resident = resident;
  }

  /** Notes a saga by the hash of its address, if there is room. */
  void add(int hash) {
    if (count < MOST_SAGAS) {
      hashes[count++] = hash;
    }
  }

  void warm() {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      RunningSaga saga = resident.firstInBucket(hashes[i]);
      if (saga != null) {
        sum += saga.nonce + saga.number + saga.branches.size() + saga.journal.offset();
        sum += saga.address.size();
      }
    }
    for (int i = 0; i < count; i++) {
      RunningSaga saga = resident.firstInBucket(hashes[i]);
      while (saga != null && saga.address.hash() != hashes[i]) {
        saga = saga.nextInBucket;
      }
      sum += saga == null ? 0 : readParts(saga);
    }
    read = sum;
    count = 0;
  }

  private static long readParts(RunningSaga saga) {
    long sum =
        (saga.waiter == null ? 0 : saga.waiter.until()) + (saga.input instanceof Record ? 1 : 0);
    for (int at = 0; at < Math.min(MOST_BRANCHES, saga.branches.size()); at++) {
      sum += saga.branches.get(at).target.size();
    }
    return sum;
  }
}
