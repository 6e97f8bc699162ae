package dev.skald.core.shard;

import dev.skald.core.metrics.Workload;
import java.util.List;
import java.util.Map;

/**
 * One replica, as an operator sees it.
 *
 * @param leader the leading node, or -1
 * @param trouble what is wrong with its disk or stops its leader, or empty
 * @param counters totals since the process started, such as {@code turns}
 * @param gauges present levels, such as {@code outboxBytes}; empty unless it leads
 * @param work what is unfinished; none unless it leads
 * @param hot the busiest objects of the last second, each with its estimated turns
 */
public record ShardStatus(
    int shard,
    List<Integer> nodes,
    int leader,
    int term,
    long applied,
    long checkpointed,
    boolean caughtUp,
    String activity,
    String trouble,
    Map<String, Long> counters,
    Map<String, Long> gauges,
    Map<String, Long> hot,
    Map<String, String> restrained,
    Workload work) {}
