package dev.skald.node.monitor;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.model.json.Json;
import dev.skald.node.monitor.Vitals.Traffic;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Adds up the {@link Vitals} that the directory has received, so that nobody need ask each node.
 */
public final class Summary {
  /**
   * What operators' tools get.
   *
   * @param retentionMillis each value that some node has
   */
  record View(
      int nodes,
      long healthy,
      List<Unwell> unwell,
      int shards,
      List<Integer> leaderless,
      List<Long> retentionMillis,
      Traffic rates,
      double[] boundsMillis,
      Activity activity) {}

  record Unwell(int node, String name, String state) {}

  private Summary() {}

  /** {@code nodes} has the name of each member, by number. */
  public static byte[] toJson(
      Map<Integer, String> nodes, List<ShardSpec> shards, Map<Integer, byte[]> received) {
    List<Vitals> all = new ArrayList<>();
    List<Unwell> unwell = new ArrayList<>();
    Set<Integer> led = new HashSet<>();
    for (Map.Entry<Integer, String> node : nodes.entrySet()) {
      byte[] json = received.get(node.getKey());
      if (json == null) {
        unwell.add(new Unwell(node.getKey(), node.getValue(), "silent"));
        continue;
      }
      Vitals vitals = Json.read(json, Vitals.class);
      all.add(vitals);
      led.addAll(vitals.led());
      if (!vitals.healthy() || !vitals.steady()) {
        unwell.add(
            new Unwell(
                node.getKey(), node.getValue(), vitals.healthy() ? "unsteady" : "not ready"));
      }
    }
    return Json.write(
        new View(
            nodes.size(),
            all.stream().filter(Vitals::healthy).count(),
            unwell,
            shards.size(),
            shards.stream().map(ShardSpec::id).filter(shard -> !led.contains(shard)).toList(),
            all.stream().map(Vitals::retentionMillis).distinct().toList(),
            all.stream()
                .map(Vitals::rates)
                .reduce(Traffic.NONE, (a, b) -> a.combine(b, Double::sum)),
            Metrics.BOUNDS_MILLIS,
            Activity.sum(all.stream().map(Vitals::activity).toList())));
  }
}
