package dev.skald.core.replication;

/**
 * What Raft assumes. Each is checked before the step that would break it, at the cost of a
 * comparison. A failure means a bug, or more bad disks than the promises allow, and {@linkplain
 * Phase#HALTED halts} the replica.
 */
enum Invariant {
  ONE_LEADER("a term has one leader"),
  ONE_VOTE("a replica votes once in a term"),
  TERMS_GROW("terms never go back"),
  LOG_ORDER("entries follow each other with no gap, and none is from a term yet to come"),
  COMMIT_IN_LOG("only entries in the log commit"),
  COMMITS_STAND("every leader has every committed entry"),
  WRITE_AHEAD("a store takes only what its log knows of"),
  TRANSITIONS("states follow each other in order");

  private final String rule;

  Invariant(String rule) {
    this.rule = rule;
  }

  /** {@code breach} is a format for the two numbers, which are not boxed while all is well. */
  void check(boolean holds, String breach, long first, long second) {
    if (!holds) {
      throw broken(breach.formatted(first, second));
    }
  }

  BrokenInvariantException broken(String breach) {
    return new BrokenInvariantException(rule + ", but " + breach);
  }

  /** Gives {@code to}, if that may follow {@code from}. */
  static <S> S transition(S from, S to, boolean allowed) {
    if (!allowed) {
      throw TRANSITIONS.broken(to + " would follow " + from);
    }
    return to;
  }
}
