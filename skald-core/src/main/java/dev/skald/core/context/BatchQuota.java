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
    if (batch != context.rows.batch()) {
      batch = context.rows.batch();
      used = 0;
    }
    if (used >= limit || !context.hasRoom()) {
      return false;
    }
    used += cost;
    return true;
  }
}
