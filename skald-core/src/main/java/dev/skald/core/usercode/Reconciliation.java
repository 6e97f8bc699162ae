package dev.skald.core.usercode;

import dev.skald.model.catalog.Address;
import org.jspecify.annotations.Nullable;

/**
 * An entry among the stalled work that asks an operator to compare records, as after a loss of
 * writes. It is stored as a refused message with a reserved id and no message, so every release
 * lists it and dismisses it.
 */
public record Reconciliation(String id) {
  private static final String PREFIX = "reconcile";
  private static final String CALL_PREFIX = PREFIX + "-call-";

  /** A saga in doubt has ended. Nothing waits for this, so it shows once the recovery is over. */
  public static final Reconciliation ENDED_SAGA = new Reconciliation(PREFIX);

  /** A saga in doubt is ready to complete, but may have been undone. It waits for this. */
  public static final Reconciliation DECISION = new Reconciliation(PREFIX + "-decision");

  /** A saga in doubt has refused a cancel or a signal that the lost cluster may have taken. */
  public static final Reconciliation LATE_REPEAT = new Reconciliation(PREFIX + "-repeat");

  /** A shard has lost a saga whose steps others have applied. A repeat of it waits for this. */
  public static final Reconciliation LOST_SAGA = new Reconciliation(PREFIX + "-loss-saga");

  /** A handler's call in doubt has ended. As with a saga, this shows once the recovery is over. */
  public static Reconciliation ofCall(String key) {
    return new Reconciliation(CALL_PREFIX + key);
  }

  /** That step of a saga in doubt was applied before its last try. The saga waits for this. */
  public static Reconciliation ofTries(int step) {
    return new Reconciliation(PREFIX + "-step-" + (step + 1));
  }

  /**
   * A shard may have lost its writes since that time. It is listed, as is each saga that they
   * touch.
   */
  public static Reconciliation ofLoss(long since) {
    return new Reconciliation(PREFIX + "-loss-" + since);
  }

  public static boolean is(StalledWork.Item item) {
    return item.kind() == StalledWork.Kind.REFUSED && item.name().startsWith(PREFIX);
  }

  public boolean matches(StalledWork.Item item) {
    return is(item) && item.name().equals(id);
  }

  /** Whether to leave an item out of lists and counts, where it would bury the work that waits. */
  public static boolean isPutOff(StalledWork.Item item, boolean recovering) {
    return recovering
        && is(item)
        && (item.name().equals(ENDED_SAGA.id) || item.name().startsWith(CALL_PREFIX));
  }

  /** {@code body} is JSON, and holds none of the application's values. */
  public void list(StalledWork list, Address owner, String reason, byte[] body) {
    list.report(owner, StalledWork.Kind.REFUSED, id, reason, 0, body);
  }

  public void clear(StalledWork list, Address owner) {
    if (find(list, owner) != null) {
      list.clear(owner, StalledWork.Kind.REFUSED, id);
    }
  }

  public StalledWork.@Nullable Item find(StalledWork list, Address owner) {
    return list.find(owner, StalledWork.Kind.REFUSED, id);
  }
}
