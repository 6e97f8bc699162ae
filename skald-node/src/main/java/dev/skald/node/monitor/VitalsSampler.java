package dev.skald.node.monitor;

import dev.skald.core.shard.ShardStatus;
import dev.skald.model.json.Json;
import dev.skald.node.monitor.Vitals.Traffic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a node's {@link Vitals}, with rates from one sample to the next. */
public final class VitalsSampler {
  private final int node;
  private final long retentionMillis;
  private @Nullable Traffic before;
  private long sampledAt;

  public VitalsSampler(int node, long retentionMillis) {
    this.node = node;
    this.retentionMillis = retentionMillis;
  }

  public synchronized byte[] sample(
      boolean healthy,
      boolean steady,
      List<ShardStatus> shards,
      RequestMeters.Latency latency,
      Tallies tallies,
      long now) {
    Traffic soFar = Traffic.soFar(shards, latency, tallies);
    long millis = Math.max(1, now - sampledAt);
    // A total falls when a replica moves away.
    Traffic rates =
        soFar.combine(
            before == null ? soFar : before,
            (is, was) -> Math.rint(Math.max(0, is - was) * 1000 / millis));
    before = soFar;
    sampledAt = now;
    List<ShardStatus> led = shards.stream().filter(shard -> shard.leader() == node).toList();
    return Json.write(
        new Vitals(
            healthy,
            steady,
            retentionMillis,
            led.stream().map(ShardStatus::shard).toList(),
            rates,
            Activity.sum(led.stream().map(Activity::of).toList())));
  }
}
