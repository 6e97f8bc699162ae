package dev.skald.client;

import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Remembers the writes whose outcome a caller was not told. When the caller repeats one and the
 * repeat fails without effect, the first try may still have had one.
 *
 * <p>It keeps a bit for each hash, so its memory is bounded and it forgets nothing. Another write
 * with the same hash is at worst called unknown when it had no effect.
 */
final class Doubts {
  private static final int BITS = 1 << 23;

  /**
   * A node gives these only once it has looked for an earlier try, which may be another process's.
   */
  private static final Set<Integer> AFTER_LOOKING = Set.of(400, 404, 413, 422, 500);

  private final BitSet hashes = new BitSet();

  /** Makes a write that its caller can repeat. {@code identity} is equal for all its repeats. */
  <T> CompletableFuture<T> write(Object identity, Supplier<CompletableFuture<T>> request) {
    return watch(identity, send(identity, request));
  }

  /** The half of {@link #write} for a failure to send. */
  <T> CompletableFuture<T> send(Object identity, Supplier<CompletableFuture<T>> request) {
    try {
      return request.get();
    } catch (SkaldException notSent) {
      throw allowingForEarlierTries(identity, notSent);
    }
  }

  /** The half of {@link #write} for the answer. It returns the caller's future. */
  <T> CompletableFuture<T> watch(Object identity, CompletableFuture<T> answer) {
    CompletableFuture<T> told =
        answer.exceptionally(
            failure -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              throw new CompletionException(
                  cause instanceof SkaldException e ? allowingForEarlierTries(identity, e) : cause);
            });
    told.whenComplete(
        (value, failure) -> {
          // Any failure from the client is wrapped, so this is the caller's cancel or time-out.
          if (failure != null && !(failure instanceof CompletionException)) {
            add(identity);
          }
        });
    return told;
  }

  private SkaldException allowingForEarlierTries(Object identity, SkaldException failure) {
    if (failure.outcomeUnknown()) {
      add(identity);
      return failure;
    }
    boolean looked = failure.fromSkald && AFTER_LOOKING.contains(failure.status());
    // A conflict rests on what is stored, so it is true of every try.
    return failure.status() != 409 && (!looked || contains(identity))
        ? failure.afterUnknownTry()
        : failure;
  }

  synchronized void add(Object identity) {
    hashes.set(Math.floorMod(identity.hashCode(), BITS));
  }

  private synchronized boolean contains(Object identity) {
    return hashes.get(Math.floorMod(identity.hashCode(), BITS));
  }
}
