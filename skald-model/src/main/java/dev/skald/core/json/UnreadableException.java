package dev.skald.core.json;

/** A stored value that this build can't read, though the one that wrote it could. */
public final class UnreadableException extends BadJsonException {
  private static final long serialVersionUID = 1;

  public UnreadableException(String message) {
    super(message);
  }
}
