package dev.skald.node.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** How a backup waits, and how it starts again when a node stops or a shard splits under it. */
public final class Attempts {
  private static final int MOST = 5;
  private static final long PAUSE_MILLIS = 1000;

  /** A node checks the whole of a table before it gives out the start of it. */
  private static final long TIMEOUT_SECONDS = 60;

  /** Only an IOException leads to another. */
  public interface Attempt<T> {
    T make() throws IOException, InterruptedException;
  }

  /** One node's or one shard's part of an attempt. */
  public interface Part<S, T> {
    T make(S subject) throws IOException;
  }

  private Attempts() {}

  /** Makes each subject's part on a thread of its own, and gives the results in order. */
  public static <S, T> List<T> atOnce(Collection<S> subjects, Part<S, T> part) throws IOException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<T> results = new ArrayList<>();
      for (Future<T> made :
          subjects.stream().map(each -> threads.submit(() -> part.make(each))).toList()) {
        results.add(resultOf(made));
      }
      return results;
    }
  }

  static <T> T resultOf(Future<T> work) throws IOException {
    try {
      return work.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  /** The files that a failed attempt has copied stay, so the next has less to do. */
  public static <T> T untilWhole(Attempt<T> attempt, Consumer<String> say)
      throws IOException, InterruptedException {
    for (int made = 1; ; made++) {
      try {
        return attempt.make();
      } catch (IOException failure) {
        if (made == MOST || failure instanceof InterruptedIOException) {
          throw failure;
        }
        say.accept(failure.getMessage() + ". Starting again.");
        Thread.sleep(PAUSE_MILLIS * made);
      }
    }
  }

  public static void sleep(long millis) throws InterruptedIOException {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  /** Monotonic time. */
  public static long millis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Waits for one of this node's loops. */
  static <T> T await(Future<T> answer) throws IOException {
    try {
      return answer.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw new IOException("A shard does not answer", e);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  public static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("The backup was interrupted");
  }
}
