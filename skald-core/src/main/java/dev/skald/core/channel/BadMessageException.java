package dev.skald.core.channel;

/**
 * A message that no sound peer would send. It is thrown before the message has changed anything.
 */
public final class BadMessageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BadMessageException(String problem) {
    super(problem);
  }
}
