package dev.skald.core.replication;

import dev.skald.core.port.Loop;
import java.util.ArrayDeque;

/** The messages to one follower that await their answers. */
final class Inflights {
  /** The most appends that may be unanswered. */
  private static final int WINDOW = 4;

  /** A heartbeat's {@code lastIndex} is 0. */
  private record Sent(long round, long lastIndex, long nanos) {}

  final Latency latency;
  private final Loop loop;
  private final ArrayDeque<Sent> unanswered = new ArrayDeque<>();
  private int appends;
  private long lastRound = RaftMessage.NO_ROUND;
  private long staleRound = RaftMessage.NO_ROUND;

  Inflights(Loop loop) {
    this.loop = loop;
    latency = new Latency(loop);
  }

  /** A heartbeat is awaited only if nothing else is, so nothing piles up for a paused peer. */
  void sentHeartbeat(long round) {
    lastRound = round;
    if (unanswered.isEmpty()) {
      await(0);
    }
  }

  void sentAppend(long round, long lastIndex) {
    lastRound = round;
    appends++;
    await(lastIndex);
  }

  private void await(long lastIndex) {
    unanswered.add(new Sent(lastRound, lastIndex, loop.nanos()));
    latency.waitingSince(unanswered.element().nanos());
  }

  /** Takes the answer to all up to {@code round}. Gives the last entry that those carried, or 0. */
  long answered(long round) {
    long carried = 0;
    while (!unanswered.isEmpty() && unanswered.element().round() <= round) {
      long lastIndex = unanswered.remove().lastIndex();
      appends -= lastIndex > 0 ? 1 : 0;
      carried = Math.max(carried, lastIndex);
      latency.answered();
    }
    if (!unanswered.isEmpty()) {
      latency.waitingSince(unanswered.element().nanos());
    }
    return carried;
  }

  /** Gives up on all that has been sent. */
  void abandon() {
    staleRound = lastRound;
    unanswered.clear();
    appends = 0;
    latency.answered();
  }

  /** Whether a reply is to nothing, or to something abandoned. It may be from an earlier run. */
  boolean stale(long round) {
    return round <= staleRound;
  }

  boolean hasNoAppends() {
    return appends == 0;
  }

  boolean hasRoom() {
    return appends < WINDOW;
  }

  long lastRound() {
    return lastRound;
  }
}
