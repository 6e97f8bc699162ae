package dev.skald.testkit.cluster;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * Keeps faults to as many lost, old or damaged disks as are borne, and watches each until it is
 * rebuilt.
 */
final class BadDisks {
  private static final long WATCH_MILLIS = 50;

  private final Timeline time;
  private final IntSupplier round;
  private final Set<Node> nodes = new LinkedHashSet<>();
  private int budget = 1;

  /** Watching stops when {@code round} changes, until {@link #watchAgain}. */
  BadDisks(Timeline time, IntSupplier round) {
    this.time = time;
    this.round = round;
  }

  boolean mayAdd(Node node) {
    return nodes.stream().filter(bad -> !bad.equals(node)).count() < budget;
  }

  int budget() {
    return budget;
  }

  /** Says whether it could, which it can't while more are bad. */
  boolean setBudget(int disks) {
    budget = nodes.size() <= disks ? disks : budget;
    return nodes.size() <= disks;
  }

  boolean isEmpty() {
    return nodes.isEmpty();
  }

  boolean has(Node node) {
    return nodes.contains(node);
  }

  void add(Node node) {
    if (nodes.add(node)) {
      watch(node, round.getAsInt(), true);
    }
  }

  void watchAgain() {
    List.copyOf(nodes).forEach(node -> watch(node, round.getAsInt(), true));
  }

  /** A node's health lags a tick behind its finding of damage, so it counts only a look later. */
  private void watch(Node node, int ownRound, boolean wasDamaged) {
    boolean damaged = node.disk().holdsDamage();
    if (!wasDamaged && !damaged && node.saysWhole()) {
      nodes.remove(node);
    } else if (round.getAsInt() == ownRound) {
      time.afterMillis(WATCH_MILLIS, () -> watch(node, ownRound, damaged));
    }
  }
}
