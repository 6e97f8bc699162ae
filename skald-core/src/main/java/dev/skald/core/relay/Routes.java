package dev.skald.core.relay;

import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where a node sends bundled frames just now. It never changes, and any loop may use it.
 *
 * @param nextHops gives the neighbour for each destination, or is null if no router can be used
 */
record Routes(Routers routers, @Nullable IntUnaryOperator nextHops) {
  boolean inUse() {
    return nextHops != null;
  }

  int nextHop(int destination) {
    return nextHops == null ? destination : nextHops.applyAsInt(destination);
  }
}
