package dev.skald.core.saga;

import dev.skald.core.context.BatchContext;
import dev.skald.core.context.Failure;
import dev.skald.core.model.Address;

/**
 * Holds a client's start back while the leader can't tell whether an ended saga still has its id.
 */
public final class ExpiredIds {
  private ExpiredIds() {}

  public static void requireFreeOrTaken(BatchContext context, Address saga) throws Failure {
    SagaRow earlier = context.knowsRetention() ? null : SagaStore.stored(context.rows, saga);
    if (earlier != null) {
      context.requireUnexpired(earlier.expiresAt);
    }
  }
}
