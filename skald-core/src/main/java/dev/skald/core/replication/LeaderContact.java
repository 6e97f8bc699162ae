package dev.skald.core.replication;

/**
 * How a leader finds its group, by its node's {@code Loop.millis}.
 *
 * @param confirmedAt a moment at which no other leader had been elected
 * @param copying whether a member or a learner that is behind has just been getting closer
 * @param quietest the follower that has been silent the longest, or nobody
 * @param heardAt when that was last heard, or else when the term began
 */
public record LeaderContact(long confirmedAt, boolean copying, int quietest, long heardAt) {}
