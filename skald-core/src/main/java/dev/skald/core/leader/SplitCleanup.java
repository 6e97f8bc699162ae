package dev.skald.core.leader;

import dev.skald.core.context.Context;
import dev.skald.core.saga.SagaEngine;
import dev.skald.core.state.FormerRanges;

/** Removes what a split has given to the other half: its rows, and its running sagas' journals. */
final class SplitCleanup {
  private static final int ROWS_PER_PAGE = 512;

  /** For this part of {@code eraseWithin} it takes one page in each tick, and then all it can. */
  private static final int LEISURE_DIVISOR = 16;

  private final Context context;
  private final SagaEngine sagas;
  private final long hurriesAt;
  private boolean mayGoOn = true;

  SplitCleanup(Context context, SagaEngine sagas) {
    this.context = context;
    this.sagas = sagas;
    hurriesAt = context.loop.millis() + context.settings.eraseWithin().toMillis() / LEISURE_DIVISOR;
    FormerRanges.note(context.rows, context.shard);
  }

  boolean hasWork() {
    return mayGoOn && context.sweep.underWay();
  }

  void run() {
    int limit = Math.min(ROWS_PER_PAGE, 4 * context.settings.queueWindow());
    boolean more = context.sweep.advance(limit, sagas::eraseCopy);
    mayGoOn = more && context.loop.millis() >= hurriesAt;
    if (!more && sagas.redactor().isDone()) {
      context.sweep.finish();
    }
    // The first such commit also tells the followers that the split has committed.
    context.batch.await();
  }

  void tick() {
    mayGoOn = true;
  }
}
