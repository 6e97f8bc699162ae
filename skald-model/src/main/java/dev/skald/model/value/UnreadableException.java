package dev.skald.model.value;

/** This build can't read or rewrite a stored value, so the work waits for one that can. */
public final class UnreadableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnreadableException(String message) {
    super(message, null, false, false);
  }
}
