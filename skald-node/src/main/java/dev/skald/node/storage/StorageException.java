package dev.skald.node.storage;

import org.jspecify.annotations.Nullable;

/** A data folder can't be used. The message is for the operator, and says what to do. */
public final class StorageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  StorageException(String message) {
    super(message);
  }

  StorageException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
