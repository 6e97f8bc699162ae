package dev.skald.core.port;

import org.jspecify.annotations.Nullable;

/**
 * A replica's stored data can't be read, so the replica must stop. If that is {@link #proven} to be
 * damage, it is rebuilt from its peers.
 */
public class DamagedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean proven;

  public DamagedException(String message, @Nullable Throwable cause) {
    this(message, cause, true);
  }

  protected DamagedException(String message, @Nullable Throwable cause, boolean proven) {
    super(message, cause);
    this.proven = proven;
  }

  /** For a failure that may pass, such as an I/O error or a shortage. The files must be kept. */
  public static DamagedException unproven(String message, @Nullable Throwable cause) {
    return new DamagedException(message, cause, false);
  }

  public boolean proven() {
    return proven;
  }
}
