package dev.skald.node.storage.folder;

import org.jspecify.annotations.Nullable;

/** A data folder can't be used. The message is for the operator, and says what to do. */
public final class StorageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StorageException(String message) {
    super(message);
  }

  public StorageException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
