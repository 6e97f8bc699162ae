package dev.skald.core.relay;

import dev.skald.core.routing.NodeSpec;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One node's view of the active nodes, laid out in rows. Its neighbours share its row or its
 * column, and any other node shares one with a neighbour. Nodes whose views differ still reach each
 * other, since each passes on whatever it is given.
 */
public final class Grid {
  private static final long LEAST_PING_MILLIS = 150;
  private static final long PING_MILLIS_A_NEIGHBOUR = 10;

  private final int[] nodes;
  private final int width;
  private final int here;
  private final boolean small;
  private final List<Integer> neighbours;

  /** Up to {@code directNodes} make a small cluster, and up to twice that a single row. */
  public Grid(List<NodeSpec> all, int self, int directNodes) {
    nodes =
        all.stream()
            .filter(node -> node.state() == NodeSpec.State.ACTIVE)
            .mapToInt(NodeSpec::id)
            .sorted()
            .toArray();
    small = nodes.length <= directNodes;
    width =
        nodes.length <= 2 * directNodes
            ? Math.max(1, nodes.length)
            : (int) Math.ceil(Math.sqrt(nodes.length));
    here = placeOf(self);
    neighbours =
        IntStream.range(0, nodes.length)
            .filter(place -> place != here && inLine(here, place))
            .mapToObj(place -> nodes[place])
            .toList();
  }

  /** Whether a loop has so few peers that it should write to each itself, and without delay. */
  boolean small() {
    return small;
  }

  /** Whether every node is a neighbour of every other. */
  boolean singleRow() {
    return nodes.length <= width;
  }

  /** How often a link in use is pinged: 100 times a second at most, over all the neighbours. */
  long pingMillis() {
    return Math.max(LEAST_PING_MILLIS, PING_MILLIS_A_NEIGHBOUR * neighbours.size());
  }

  List<Integer> neighbours() {
    return neighbours;
  }

  /** The neighbour that leads to {@code node}, which is also the last on the way back. */
  public int hopTo(int node) {
    int there = placeOf(node);
    if (inLine(here, there)) {
      return node;
    }
    int low = Math.min(here, there);
    int high = Math.max(here, there);
    // Each of the two corners takes half of the pairs, but a short last row may lack its own.
    int corner = cross(high, low);
    boolean other = corner >= nodes.length || ((sum(low) + sum(high)) & 1) == 0;
    return nodes[other ? cross(low, high) : corner];
  }

  /** Whether {@code neighbour} could pass a frame straight to {@code node}. */
  boolean reaches(int neighbour, int node) {
    return inLine(placeOf(neighbour), placeOf(node));
  }

  /** The loop that writes to a neighbour. A row's are spread evenly, and so are a column's. */
  int loopFor(int neighbour, int loops) {
    int there = placeOf(neighbour);
    return (here < 0 || there < 0 ? neighbour : sum(here) + sum(there)) % loops;
  }

  private int placeOf(int node) {
    return Arrays.binarySearch(nodes, node);
  }

  /** A node that is joining or draining has no place, and deals with every other directly. */
  private boolean inLine(int a, int b) {
    return a < 0 || b < 0 || a / width == b / width || a % width == b % width;
  }

  private int cross(int rowOf, int columnOf) {
    return rowOf / width * width + columnOf % width;
  }

  private int sum(int place) {
    return place / width + place % width;
  }
}
