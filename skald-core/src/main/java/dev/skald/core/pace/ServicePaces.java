package dev.skald.core.pace;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A node's {@link ServicePace} for each service that it has called. Any thread may use it. */
public final class ServicePaces {
  private static final double GOLDEN_RATIO = 1.618033988749895;

  private final Map<String, ServicePace> byService = new ConcurrentHashMap<>();

  /** Any run of nodes' numbers gives phases that are spread evenly. */
  private final double phase;

  public ServicePaces(int node) {
    phase = (0.5 + node * GOLDEN_RATIO) % 1;
  }

  public ServicePace of(String service, long now) {
    return byService.computeIfAbsent(service, unused -> new ServicePace(phase, now));
  }
}
