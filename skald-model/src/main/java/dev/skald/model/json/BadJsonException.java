package dev.skald.model.json;

/** JSON that can't be read or written. The message names the field, and is fit for a client. */
public final class BadJsonException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BadJsonException(String message) {
    super(message, null, false, false);
  }
}
