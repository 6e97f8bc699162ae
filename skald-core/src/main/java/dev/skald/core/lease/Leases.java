package dev.skald.core.lease;

import dev.skald.api.Service;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.port.Loop;
import dev.skald.core.routing.Leaders;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.ServiceModel;
import dev.skald.model.wire.Input;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A node's lease for each limited service that it has called. Any thread may use it. */
public final class Leases {
  private final Map<String, Lease> byService = new ConcurrentHashMap<>();
  private final ClusterMap clusterMap;
  private final Leaders leaders;
  private final long run;

  public Leases(ClusterMap clusterMap, Leaders leaders, long run) {
    this.clusterMap = clusterMap;
    this.leaders = leaders;
    this.run = run;
  }

  public Lease of(Service<?> service, long now) {
    return byService.computeIfAbsent(
        service.name(),
        name -> new Lease(service, run, new ServerLink(name, clusterMap, leaders), now));
  }

  /** Takes the rest of a frame from a server. It has a {@link Grant}, or asks for a report. */
  public void receive(int server, Input frame, Loop loop, int shard, Catalog catalog) {
    ServiceModel model = catalog.service(frame.string());
    if (model == null) {
      return;
    }
    // Even a process that has made no call reports, which shows that its predecessor has ended.
    Lease lease = of(model.service(), loop.millis());
    if (frame.bool()) {
      lease.receive(Grant.read(frame), loop.millis());
    } else {
      lease.reportTo(server, loop, shard);
    }
  }
}
