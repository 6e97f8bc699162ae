package dev.skald.core.context;

import dev.skald.core.model.Catalog;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Observer;
import dev.skald.core.port.Settings;
import dev.skald.core.routing.Atlas;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.Topology;

/** What all the shards of a node share. Any thread may use it. */
public record Environment(
    int node,
    Atlas atlas,
    Catalog catalog,
    Settings settings,
    Growth growth,
    Leaders leaders,
    Readiness readiness,
    SlowCode slowCode,
    Observer observer) {

  /** The latest known. A later call may give another. */
  public Topology topology() {
    return atlas.topology();
  }
}
