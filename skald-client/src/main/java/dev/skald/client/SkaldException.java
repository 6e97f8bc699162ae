package dev.skald.client;

/** A request that failed, other than by a handler's {@link dev.skald.api.Refusal}. */
public final class SkaldException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private static final int GONE = 410;

  private final int status;
  private final boolean outcomeUnknown;
  private final String idempotencyKey;

  /** Whether the status is a node's, and not a proxy's or this client's. */
  final boolean fromSkald;

  SkaldException(String message, int status, boolean outcomeUnknown, String idempotencyKey) {
    this(message, status, outcomeUnknown, idempotencyKey, false);
  }

  SkaldException(
      String message,
      int status,
      boolean outcomeUnknown,
      String idempotencyKey,
      boolean fromSkald) {
    super(message + (outcomeUnknown && status != GONE ? advice(idempotencyKey) : ""));
    this.fromSkald = fromSkald;
    this.status = status;
    this.outcomeUnknown = outcomeUnknown;
    this.idempotencyKey = idempotencyKey;
  }

  /** The last HTTP status. It is 503 if no node answered, and 429 if the queue stayed full. */
  public int status() {
    return status;
  }

  /**
   * Whether the request may have taken effect, or may yet. If not, it certainly had none, and nor
   * did any try of it whose outcome this client had left unknown. Under a key or a saga id of your
   * own, it is also true unless a node has looked for other processes' tries.
   */
  public boolean outcomeUnknown() {
    return outcomeUnknown;
  }

  /**
   * Whether a saga with that id has run, and ended too long ago for its outcome to be kept. It may
   * have completed, so {@link #outcomeUnknown} is true, but no repeat will tell any more.
   */
  public boolean alreadyRan() {
    return status == GONE && outcomeUnknown;
  }

  /** The key under which a call can safely be repeated. Empty for reads and sagas. */
  public String idempotencyKey() {
    return idempotencyKey;
  }

  /** This failure of a repeat, which says nothing of the try before it. */
  SkaldException afterUnknownTry() {
    return new SkaldException(
        getMessage() + "; an earlier try may have taken effect", status, true, idempotencyKey);
  }

  private static String advice(String key) {
    return " (the outcome is unknown: repeat the request"
        + (key.isEmpty() ? ")" : " with the idempotency key " + key + ")");
  }
}
