package dev.skald.core.relay;

import java.util.Collections;
import java.util.List;

/**
 * The routers that serve a cluster, and how nodes are dealt among them. Nodes whose maps differ may
 * deal differently, which costs a link or a hop but no frame.
 *
 * @param ids in order
 */
record Routers(List<Integer> ids) {
  int size() {
    return ids.size();
  }

  boolean contains(int node) {
    return Collections.binarySearch(ids, node) >= 0;
  }

  /**
   * The router that {@code node} prefers in that place, from 0. Those that have the same first
   * choice differ in their second, so a dead router's hosts spread over all the others.
   */
  int choiceOf(int node, int place) {
    int offset = place == 0 ? 0 : 1 + (node / size() + place - 1) % (size() - 1);
    return ids.get((node + offset) % size());
  }

  /**
   * Each end of a link gives it to the loop that has this number, modulo its count of loops. It
   * spreads a router's links evenly.
   */
  int laneBetween(int one, int other) {
    return contains(one) == contains(other) ? one + other : (contains(one) ? other : one) / size();
  }
}
