package dev.skald.core.port;

import org.jspecify.annotations.Nullable;

/** A shard's only copy can't be trusted, so its node must stop. The message is for the operator. */
public final class BeyondRepairException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public BeyondRepairException(int shard, String problem, @Nullable Throwable cause) {
    super(
        "The only copy of shard "
            + shard
            + " "
            + problem
            + ". Restore the data folder from a backup.",
        cause);
  }
}
