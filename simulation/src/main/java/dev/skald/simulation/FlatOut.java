package dev.skald.simulation;

import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.tidewell.Tidewell;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * What nodes send each other for a checkout, when every client starts its next as soon as its last
 * has ended. Each loop leads one shard, and the provider answers at once.
 */
final class FlatOut {
  static final String HEADING =
      "nodes | checkouts/s a node  p50 ms  p99 ms  failed | each: writes  frames  bytes | links";

  /** A modest core, whose writes cost what they do in {@link Peak}. */
  static final Costs COSTS = new Costs(18, 30, 100, 12);

  static final int ROUND_TRIP_MICROS = 2500;
  private static final int RAMP_MICROS = 100_000;
  private static final int RETRY_MILLIS = 100;

  /** What happened in one stretch of time. */
  static final class Sample {
    private final int nodes;
    private final int millis;
    private final List<Long> waitsMicros = new ArrayList<>();
    private final Traffic traffic;
    private int failed;

    private Sample(int nodes, int millis, Traffic traffic) {
      this.nodes = nodes;
      this.millis = millis;
      this.traffic = traffic;
    }

    /** Checkouts a simulated second, for each host. */
    double rate() {
      return waitsMicros.size() * 1000.0 / millis / nodes;
    }

    double waitMillis(int percentile) {
      return waitsMicros.isEmpty()
          ? Double.POSITIVE_INFINITY
          : waitsMicros.get((waitsMicros.size() - 1) * percentile / 100) / 1000.0;
    }

    int failed() {
      return failed;
    }

    double writesEach() {
      return each(traffic.writes());
    }

    double framesEach() {
      return each(traffic.frames());
    }

    int mostLinksOfAHost() {
      return traffic.mostLinksOfAHost();
    }

    double bytesEach() {
      return each(traffic.bytes());
    }

    private double each(long total) {
      return (double) total / waitsMicros.size();
    }

    String line() {
      return String.format(
          Locale.ROOT,
          "%5d | %18.0f %7.0f %7.0f %7d | %12.2f %7.2f %6.0f | %5d",
          nodes,
          rate(),
          waitMillis(50),
          waitMillis(99),
          failed,
          writesEach(),
          framesEach(),
          bytesEach(),
          mostLinksOfAHost());
    }
  }

  final Cluster cluster;
  private final Site site;
  private final Timeline time;
  private final RandomGenerator random;
  private Sample sample;
  private long ids;

  FlatOut(Site site, int underWayEach) {
    this(site, underWayEach, 1);
  }

  /** Hosts' turns cost {@code dearness} times the usual, so that minutes can be simulated. */
  FlatOut(Site site, int underWayEach, double dearness) {
    this.site = site;
    cluster = site.found(Tidewell.app(Provider.ADDRESS));
    time = cluster.time();
    random = cluster.newRandom();
    sample = measure(0);
    cluster
        .outside()
        .serve(
            Provider.ADDRESS.getHost(),
            charge -> CompletableFuture.completedFuture(Peak.verdictOn(charge)));
    Costs dear =
        new Costs(
            COSTS.turn() * dearness,
            COSTS.request() * dearness,
            COSTS.write(),
            COSTS.kilobyte() * dearness);
    cluster.nodes().forEach(node -> node.setCosts(node.index() < site.hosts() ? dear : COSTS));
    List<Node> entrances = site.entrancesOf(cluster);
    for (int i = 0; i < site.hosts() * underWayEach; i++) {
      Node node = entrances.get(i % entrances.size());
      time.afterMicros(random.nextInt(RAMP_MICROS), () -> checkout(node));
    }
  }

  /** Makes three hosts that replicate together three times slower. */
  void slowATrio() {
    Site.someTrio(cluster).forEach(node -> node.setCosts(node.costs().times(3)));
  }

  /** Lets the load run for that long. */
  Sample measure(int millis) {
    Sample taken = new Sample(site.hosts(), millis, new Traffic(cluster.network(), site));
    sample = taken;
    time.runFor(millis);
    taken.traffic.stop();
    taken.waitsMicros.sort(null);
    return taken;
  }

  private void checkout(Node node) {
    send(Request.start("checkout", "o" + ids++, Json.write(Peak.anyCart(random)), 30_000), node);
  }

  /** A new id would mostly go to another shard, so a refused start is repeated as it was. */
  private void send(Request start, Node node) {
    long began = time.micros();
    node.submit(
        List.of(start),
        answers -> {
          if (answers.getFirst().code() == ResultCode.OK) {
            sample.waitsMicros.add(time.micros() - began);
            checkout(node);
          } else if (node.up()) {
            sample.failed++;
            time.afterMillis(RETRY_MILLIS, () -> send(start, node));
          }
        });
  }
}
