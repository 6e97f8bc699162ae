package dev.skald.simulation;

import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Measures what a checkout waits when zones are regions, first at home and then with the home cut
 * off. Clients are in the region that leads, the provider answers at once, and work takes no time.
 */
final class Distances {
  static final String HEADING = "copies  to b | at home: p50   p99 | without it: p50   p99";

  private static final int CHECKOUTS_A_SECOND = 300;
  private static final int FAR_MILLIS = 70;
  private static final int SECONDS = 10;
  private static final int SETTLING_MILLIS = 30_000;

  private final Cluster cluster;
  private final Timeline time;
  private final RandomGenerator random;
  private int started;

  private Distances(int copies, int nearMillis) {
    Layout layout =
        new Layout(copies, 3, 12, Settings.DEFAULT)
            .with(new Growth(0, Growth.DEFAULT_REBUILD_AFTER), 3)
            .withCopies(copies)
            .withHome(List.of("z0", "z1"));
    cluster = new Cluster(HostDeath.shop(0), layout, 1, null);
    cluster.skipReplayChecks();
    time = cluster.time();
    random = cluster.newRandom();
    cluster.network().setRoundTripMicros(300);
    cluster.network().keepOrder();
    cluster.network().setDistance("z0", "z1", nearMillis);
    cluster.network().setDistance("z0", "z2", FAR_MILLIS);
    cluster.network().setDistance("z1", "z2", FAR_MILLIS);
    cluster
        .outside()
        .serve(
            Provider.ADDRESS.getHost(),
            sent -> CompletableFuture.completedFuture(Peak.verdictOn(sent)));
  }

  /**
   * A line to go under {@link #HEADING}, for that round trip to the second region. The third is
   * far.
   */
  static String measure(int copies, int nearMillis) {
    Distances run = new Distances(copies, nearMillis);
    String atHome = run.waitsIn("z0");
    run.cluster.network().isolate(run.cluster.network().nodesIn("z0"));
    return "%6d %5d | %18s | %21s".formatted(copies, nearMillis, atHome, run.waitsIn("z1"));
  }

  private String waitsIn(String zone) {
    time.runFor(SETTLING_MILLIS);
    List<Integer> nodes = cluster.network().nodesIn(zone);
    List<Long> waits = new ArrayList<>();
    int count = SECONDS * CHECKOUTS_A_SECOND;
    for (int i = 0; i < count; i++) {
      int node = nodes.get(i % nodes.size());
      time.afterMicros(random.nextLong(SECONDS * 1_000_000L), () -> checkOut(node, waits));
    }
    if (!time.runUntil(() -> waits.size() == count, 60_000)) {
      throw new IllegalStateException("Some checkouts did not end: " + cluster.describe());
    }
    Collections.sort(waits);
    return "%d %5d".formatted(waits.get(count / 2), waits.get(count * 99 / 100));
  }

  private void checkOut(int node, List<Long> waits) {
    long began = time.micros();
    Request start =
        Request.start("checkout", "c" + started++, Json.write(Peak.anyCart(random)), 20_000);
    cluster
        .node(node)
        .submit(
            List.of(start),
            answers -> {
              if (answers.getFirst().status() == 200) {
                waits.add((time.micros() - began) / 1000);
              }
            });
  }
}
