package dev.skald.verify.load;

/** One operation, with all its retries. */
@FunctionalInterface
public interface Job {
  /**
   * Runs on the lane's thread, and calls {@code done} there once it has recorded its outcome.
   *
   * @param intended when it should have started; waits are timed from this
   */
  void start(Lane lane, long intended, Runnable done);
}
