package dev.skald.core.directory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the orders that get nowhere, and remembers them for a while. Few orders may be under way at
 * once, so one that stood for ever would hold up every rebuild.
 */
final class StuckOrders {
  /** How long an order may stand while nothing is being copied for it. */
  static final long PATIENCE_MILLIS = 15_000;

  private static final long MEMORY_MILLIS = 30_000;

  /** An order is dropped and given again as its nodes come and go, so its waits are added up. */
  private record Wait(long millis, long countedAt) {}

  private final Map<Order, Wait> waits = new HashMap<>();
  private final Map<Order, Long> givenUpAt = new HashMap<>();
  private final Map<Integer, Long> passedOverAt = new HashMap<>();
  private long reviewedAt;

  void advanced(Order order) {
    waits.remove(order);
  }

  /** Those of the orders under way that should be given up. */
  List<Order> stalled(Collection<Order> underWay, long now) {
    givenUpAt.values().removeIf(at -> now - at >= MEMORY_MILLIS);
    passedOverAt.values().removeIf(at -> now - at >= MEMORY_MILLIS);
    waits.values().removeIf(wait -> now - wait.countedAt() >= MEMORY_MILLIS);
    List<Order> stalled = new ArrayList<>();
    for (Order order : underWay) {
      Wait last = waits.getOrDefault(order, new Wait(0, now));
      long millis = last.millis() + (last.countedAt() == reviewedAt ? now - reviewedAt : 0);
      waits.put(order, new Wait(millis, now));
      if (millis >= PATIENCE_MILLIS) {
        stalled.add(order);
      }
    }
    reviewedAt = now;
    return stalled;
  }

  /** {@code newcomers} are the nodes that were to take a copy. */
  void giveUp(Order order, List<Integer> newcomers, long now) {
    waits.remove(order);
    givenUpAt.put(order, now);
    newcomers.forEach(node -> passedOverAt.put(node, now));
  }

  Set<Order> givenUp() {
    return Set.copyOf(givenUpAt.keySet());
  }

  Set<Integer> passedOver() {
    return Set.copyOf(passedOverAt.keySet());
  }
}
