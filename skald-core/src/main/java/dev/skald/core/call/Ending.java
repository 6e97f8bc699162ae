package dev.skald.core.call;

/** How an attempt ended. */
sealed interface Ending {
  record Applied(byte[] result) implements Ending {}

  /**
   * The action threw a refusal.
   *
   * @param conclusive whether it shows that no attempt at the call was applied
   */
  record Refused(String reason, boolean conclusive) implements Ending {}

  /**
   * It settled nothing.
   *
   * @param waitMillis the least wait that the service asked for
   * @param neverSent whether it is certain that no attempt at the call has reached the service
   */
  record Failed(String reason, Cause cause, long waitMillis, boolean neverSent) implements Ending {}

  /** What a failure says of the service. */
  enum Cause {
    /** It could not be reached, did not answer in time, or answered 429 or 503. */
    OVERLOAD,
    /** The application's code threw before it could ask the service. */
    APPLICATION,
    OTHER
  }
}
