package dev.skald.core.usercode;

/** Gives a turn up because the shard can't yet give it a row or the time. A later one will do. */
public final class NotReadyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NotReadyException(String reason) {
    super(reason, null, false, false);
  }
}
