package dev.skald.node.storage.rocks;

import java.io.IOException;

/** A look at a store's files has proved that they are not what was saved. */
public final class DamagedFilesException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedFilesException(String message) {
    super(message);
  }
}
