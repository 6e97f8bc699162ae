package dev.skald.core.metrics;

import java.util.List;
import java.util.Map;

/**
 * The unfinished work of one shard, for metrics and the console. Only types and services name
 * anything in its maps, never a user's key, so the application bounds their size.
 *
 * @param runningSagas by type
 * @param lateSchedulesMillis by type, how far overdue its oldest schedule is
 */
public record Workload(
    Map<String, Long> runningSagas,
    List<Stalled> stalled,
    List<Service> services,
    Map<String, Long> lateSchedulesMillis) {
  /** That of a replica which does not lead. */
  public static final Workload NONE = new Workload(Map.of(), List.of(), List.of(), Map.of());

  /**
   * Stalled work with one cause.
   *
   * @param service empty unless the kind is {@code call}
   * @param reason with keys and long numbers left out; empty for causes that did not fit the list
   * @param since when the oldest of them first failed
   */
  public record Stalled(
      String type, String kind, String service, String reason, long count, long since) {}

  /**
   * The shard's calls to one service.
   *
   * @param unsettled those that are in flight, waiting or stalled
   * @param waitedMillis the longest that a call which is due has waited for its turn
   */
  public record Service(String name, long unsettled, long inFlight, long waitedMillis) {}
}
