package dev.skald.testkit.cluster;

import java.util.HashMap;
import java.util.Map;

/** Keeps faults to one wrong clock at a time. */
final class WrongClocks {
  private final Timeline time;

  /** Until when each node's wrong time may still be on its way to a peer. */
  private final Map<Node, Long> untilMicros = new HashMap<>();

  WrongClocks(Timeline time) {
    this.time = time;
  }

  boolean mayAdd(Node node) {
    return untilMicros.entrySet().stream()
        .allMatch(wrong -> wrong.getKey().equals(node) || wrong.getValue() <= time.micros());
  }

  void add(Node node) {
    untilMicros.put(node, Long.MAX_VALUE);
  }

  void mend(Node node) {
    node.setClockError(0);
    untilMicros.put(node, time.micros() + Network.LONGEST_DELAY_MILLIS * 1000);
  }
}
