package dev.skald.api;

/** A final "no" from a handler or a service, with a reason for the caller. Nothing took effect. */
public final class Refusal extends Exception {
  private static final long serialVersionUID = 1;

  public Refusal(String reason) {
    super(reason, null, false, false);
  }
}
