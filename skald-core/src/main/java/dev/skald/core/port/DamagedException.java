package dev.skald.core.port;

import org.jspecify.annotations.Nullable;

/** A replica's stored data failed its checksum. The replica must be rebuilt from its peers. */
public final class DamagedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DamagedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
