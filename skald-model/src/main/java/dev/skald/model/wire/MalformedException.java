package dev.skald.model.wire;

/** Bytes that are not what their format says. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message);
  }
}
