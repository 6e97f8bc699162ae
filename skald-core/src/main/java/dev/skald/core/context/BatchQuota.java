package dev.skald.core.context;

/** Limits how much of one kind of work each batch takes. */
public final class BatchQuota {
  private final Context context;
  private final int limit;
  private long batch;
  private int used;

  public BatchQuota(Context context, int limit) {
    this.context = context;
    this.limit = limit;
  }

  /**
   * Whether the open batch may take more of this work now. If so, it is counted at {@code cost}.
   */
  public boolean take(int cost) {
    return take(cost, 1);
  }

  /** As {@link #take(int)}, with only that share of the limit. */
  public boolean take(int cost, double share) {
    if (batch != context.rows.seals()) {
      batch = context.rows.seals();
      used = 0;
    }
    if (used >= share * limit) {
      // The work so far may have changed nothing, and then nothing else would bring a new batch.
      context.hurry();
      return false;
    }
    if (!context.hasRoom()) {
      return false;
    }
    used += cost;
    return true;
  }

  /** Adds a cost that is known only once the work is done. */
  public void charge(int cost) {
    used += cost;
  }
}
