package dev.skald.core.port;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A request or a blocking call failed before any of it could reach its service, and never will. */
public final class NotSentException extends IOException {
  private static final long serialVersionUID = 1;

  public NotSentException(String reason, @Nullable Throwable cause) {
    super(reason, cause);
  }
}
