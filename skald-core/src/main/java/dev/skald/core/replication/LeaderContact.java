package dev.skald.core.replication;

import java.util.List;

/**
 * How a leader finds its group, by its node's {@code Loop.millis}.
 *
 * @param confirmedAt a moment at which no other leader had been elected
 * @param copying whether a member or a learner that is behind has just been getting closer
 * @param quietest as many followers as the group can do without, the longest idle first, and then
 *     every learner
 */
public record LeaderContact(long confirmedAt, boolean copying, List<Idle> quietest) {
  /**
   * A follower is idle while it is silent, or is behind and gets no closer.
   *
   * @param since when it last was not, or else when the term began
   */
  public record Idle(int node, long since) {}
}
