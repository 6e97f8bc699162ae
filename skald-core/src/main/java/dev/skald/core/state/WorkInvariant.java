package dev.skald.core.state;

/**
 * What a leader assumes of its running work. Each is checked before the batch that would break it
 * is sealed, at the cost of a comparison. A failure means a bug, and that batch never commits.
 */
public enum WorkInvariant {
  SAGA_TRANSITIONS("a saga's statuses follow each other in order"),
  BRANCH_TRANSITIONS("the states of a saga's branch follow each other in order"),
  ALL_OR_NOTHING("a saga ends with all of its work applied, or with none"),
  CALL_TRANSITIONS("a call's states follow each other in order"),
  PARCELS_STAND("a parcel never changes once it has been sent"),
  CONFIRMED_IN_ORDER("a channel confirms its parcels in order, and only those that it has made"),
  HANDLED_IN_ORDER("a shard handles each parcel of a channel once, and in order");

  private final String rule;

  WorkInvariant(String rule) {
    this.rule = rule;
  }

  /** {@code breach} is a format for the two numbers, which are not boxed while all is well. */
  public void check(boolean holds, String breach, long first, long second) {
    if (!holds) {
      throw broken(breach.formatted(first, second));
    }
  }

  public IllegalStateException broken(String breach) {
    return new IllegalStateException(rule + ", but " + breach);
  }
}
