package dev.skald.core.memory;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** A node's {@link Budget} for each {@link Use}. Any thread may use it. */
public final class Budgets {
  /** The heap of a node that has no bound, as in most simulations. */
  public static final long BOUNDLESS = Long.MAX_VALUE;

  private final Map<Use, Budget> budgets = new EnumMap<>(Use.class);

  public Budgets(long heapBytes) {
    for (Use use : Use.values()) {
      budgets.put(use, new Budget(heapBytes / use.parts));
    }
  }

  public Budget of(Use use) {
    return Objects.requireNonNull(budgets.get(use));
  }
}
