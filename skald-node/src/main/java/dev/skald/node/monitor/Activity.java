package dev.skald.node.monitor;

import dev.skald.core.metrics.Workload.Stalled;
import dev.skald.core.shard.ShardStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What the leaders of some shards are doing, under the names that {@link ShardStatus} has. Its size
 * does not grow with their number.
 */
record Activity(
    Map<String, Long> gauges, Map<String, Long> hot, Map<String, String> restrained, Work work) {
  private static final String DEADLINE = "recoveryDeadlineMillis";
  private static final Set<String> COUNTS =
      Set.of(
          "callsInFlight",
          "recovering",
          "workInDoubt",
          "callsHeld",
          "workHeld",
          "recoveryNamesLost");
  private static final int MOST_HOT = 9;
  private static final int MOST_CAUSES = 20;

  record Work(List<Stalled> stalled) {}

  static Activity of(ShardStatus shard) {
    return new Activity(
        shard.gauges(), shard.hot(), shard.restrained(), new Work(shard.work().stalled()));
  }

  static Activity sum(List<Activity> parts) {
    Map<String, Long> gauges = new TreeMap<>();
    Map<String, String> paused = new TreeMap<>();
    for (Activity part : parts) {
      part.gauges.forEach(
          (name, value) -> {
            if (value != 0 && COUNTS.contains(name)) {
              gauges.merge(name, value, Long::sum);
            } else if (value != 0 && name.equals(DEADLINE)) {
              gauges.merge(name, value, Math::min);
            }
          });
      part.restrained.entrySet().stream()
          .filter(code -> code.getValue().equals("paused"))
          .forEach(code -> paused.put(code.getKey(), code.getValue()));
    }
    Map<String, Long> hot = new HashMap<>();
    parts.stream()
        .flatMap(part -> part.hot.entrySet().stream())
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(MOST_HOT)
        .forEach(object -> hot.put(object.getKey(), object.getValue()));
    List<Stalled> causes = parts.stream().flatMap(part -> part.work.stalled.stream()).toList();
    return new Activity(
        gauges, hot, paused, new Work(merge(merge(causes, Integer.MAX_VALUE), MOST_CAUSES)));
  }

  /** The commonest first. Causes after the first {@code named} are counted without their reason. */
  private static List<Stalled> merge(List<Stalled> causes, int named) {
    Map<List<String>, Stalled> merged = new LinkedHashMap<>();
    for (Stalled cause : causes) {
      String reason = merged.size() < named ? cause.reason() : "";
      merged.compute(
          List.of(cause.type(), cause.kind(), cause.service(), reason),
          (key, same) ->
              new Stalled(
                  cause.type(),
                  cause.kind(),
                  cause.service(),
                  reason,
                  same == null ? cause.count() : same.count() + cause.count(),
                  same == null ? cause.since() : Math.min(same.since(), cause.since())));
    }
    return merged.values().stream()
        .sorted(Comparator.comparingLong(Stalled::count).reversed())
        .toList();
  }
}
