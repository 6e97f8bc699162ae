package dev.skald.model.value;

/** A value would not come back as it is. The message names the field. */
public final class UnstorableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnstorableException(String message) {
    super(message, null, false, false);
  }
}
