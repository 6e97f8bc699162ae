package dev.skald.api;

/** A final "no" from a handler or a service, with a reason for the caller. Nothing took effect. */
public final class Refusal extends Exception {
  private static final long serialVersionUID = 1;
  private final boolean keyChecked;

  /**
   * From an {@link Action}, this speaks only for the present attempt. If an earlier one may have
   * been applied, the call stays unknown and is listed as stalled.
   */
  public Refusal(String reason) {
    this(reason, false);
  }

  private Refusal(String reason, boolean keyChecked) {
    super(reason, null, false, false);
    this.keyChecked = keyChecked;
  }

  /**
   * For an {@link Action}: the service gave this "no" after it had looked up the idempotency key,
   * and will give it to every request with that key. So no attempt was applied, or ever will be.
   */
  public static Refusal keyChecked(String reason) {
    return new Refusal(reason, true);
  }

  /** Whether {@link #keyChecked} made it. */
  public boolean isKeyChecked() {
    return keyChecked;
  }
}
