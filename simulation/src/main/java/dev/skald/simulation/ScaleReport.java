package dev.skald.simulation;

import dev.skald.verify.figures.Plot;
import java.util.List;
import java.util.Locale;

/** Shows what {@link Scale} measured at each size, as a table and as a plot. */
final class ScaleReport {
  static final String HEADING =
      """
      nodes | idle: frames/s  peers (most)  busiest's frames/s  heap MB \
      | loaded: frames/s  peers (most)  heap MB | killed  added  checkouts audited""";

  /** Heaps are in megabytes for each node. */
  record Row(
      int size,
      Scale.Traffic idle,
      double idleHeap,
      Scale.Traffic loaded,
      double loadedHeap,
      int killed,
      int added,
      long audited) {
    String line() {
      return String.format(
          Locale.ROOT,
          "%5d | %14.0f %6.1f (%4d) %19.0f %8.2f | %16.0f %6.1f (%4d) %8.2f | %6d %6d %18d",
          size,
          idle.framesPerNodeSecond(),
          idle.meanPeers(),
          idle.mostPeers(),
          idle.mostFramesPerSecond(),
          idleHeap,
          loaded.framesPerNodeSecond(),
          loaded.meanPeers(),
          loaded.mostPeers(),
          loadedHeap,
          killed,
          added,
          audited);
    }
  }

  private ScaleReport() {}

  /** {@code rows} ascend by size. */
  static String svg(List<Row> rows) {
    double[] sizes = rows.stream().mapToDouble(Row::size).toArray();
    return new Plot("SIMULATED: one node's costs against cluster size", "nodes", sizes)
        .panel("messages sent a second", false)
        .line("idle", i -> rows.get(i).idle.framesPerNodeSecond())
        .line("loaded", i -> rows.get(i).loaded.framesPerNodeSecond())
        .line("busiest, idle", i -> rows.get(i).idle.mostFramesPerSecond())
        .line("busiest, loaded", i -> rows.get(i).loaded.mostFramesPerSecond())
        .panel("peers connected to", false)
        .line("idle", i -> rows.get(i).idle.meanPeers())
        .line("loaded", i -> rows.get(i).loaded.meanPeers())
        .panel("heap with simulated disk, MB", false)
        .line("idle", i -> rows.get(i).idleHeap)
        .line("loaded", i -> rows.get(i).loadedHeap)
        .svg();
  }
}
