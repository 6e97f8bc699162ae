package dev.skald.verify.bench;

import dev.skald.verify.cluster.ClusterSpec;
import dev.skald.verify.cluster.Fault;
import dev.skald.verify.cluster.LocalCluster;
import dev.skald.verify.figures.Plot;
import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.http.Pause;
import dev.skald.verify.trial.MixedLoad;
import dev.skald.verify.trial.Trial;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** A cluster of three doubles again and again, under load, with a fault during each rebalancing. */
@Command(name = "grow", description = "A cluster grows from 3 to 60 nodes, under load and faults.")
public final class Grow extends Scenario {
  private static final List<Fault> FAULTS =
      List.of(Fault.KILL, Fault.PAUSE, Fault.WIPE, Fault.OLD_DISK, Fault.RESTART);
  private static final double FAULT_SECONDS = 4;
  private static final double SETTLE_SECONDS = 180;
  private static final int PROBES = 256;

  @Option(names = "--nodes", description = "The size to reach (default: 60).")
  private int nodes = 60;

  @Option(names = "--rate", description = "Checkouts a second, in a mixed load (default: 300).")
  private double rate = 300;

  private record Stage(
      String name, int size, int shards, Span span, boolean settled, double skew) {}

  private final List<Stage> stages = new ArrayList<>();

  @Override
  List<String> prepare() {
    require(nodes >= 6 && rate > 0, "--nodes must be at least 6, and --rate above 0");
    return List.of("--loops", "1", "--set", "rebuildAfter=20s");
  }

  @Override
  double defaultMemoryGibibytes() {
    return 0.75;
  }

  /** Dozens of JVMs share the machine, and would otherwise spend it on compiling. */
  @Override
  ClusterSpec adjust(ClusterSpec spec) {
    return spec.withRoomFor(nodes)
        .withJavaOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"));
  }

  @Override
  void drive(Trial trial) {
    LocalCluster cluster = trial.cluster();
    SplittableRandom random = new SplittableRandom(seed());
    MixedLoad.start(trial.engine(), scaled(rate), 5 * nodes, true, PROBES);
    trial.hold(5);
    boolean well = true;
    while (well && cluster.size() < nodes) {
      int from = trial.nextSecond();
      int size = Math.min(nodes, 2 * cluster.size());
      mark(trial, size + " nodes");
      cluster.grow(size - cluster.size());
      well = trial.mend();
      trial.engine().reach(cluster.target());
      Fault fault = FAULTS.get(stages.size() % FAULTS.size());
      int victim = busyNode(trial, random);
      say(trial, fault + " " + cluster.node(victim).name());
      fault.inflict(cluster, victim, FAULT_SECONDS);
      well = well && trial.mend() && settle(trial, fault.toString(), from);
    }
    if (well) {
      loseOne(trial, random.nextInt(cluster.size()));
    }
    afterAudit(
        card -> {
          MixedLoad.describe(trial.timeline(), card);
          String row = "%6s %7s  %-10s %8s %16s %8s %8s %8s";
          card.heading("Stages");
          card.note(
              row.formatted(
                  "nodes",
                  "shards",
                  "fault",
                  "seconds",
                  "most/mean data",
                  "p50 ms",
                  "p99 ms",
                  "gap ms"));
          Series load = trial.timeline().series("checkout");
          for (Stage stage : stages) {
            card.note(
                row.formatted(
                    stage.size,
                    stage.shards,
                    stage.name,
                    stage.settled ? stage.span.seconds() : "never",
                    Scorecard.number(stage.skew),
                    Scorecard.number(load.waitMillis(stage.span, 50)),
                    Scorecard.number(load.waitMillis(stage.span, 99)),
                    Scorecard.number(gapMillis(trial, stage.span))));
          }
          boolean settled = stages.stream().allMatch(Stage::settled);
          card.atLeast("nodes, settled", settled ? cluster.size() : Double.NaN, "", nodes);
          card.atLeast("checkouts finished", load.finishedPercent(load.span()), "%", 99);
        });
  }

  /** A node stays dead until its replicas have been rebuilt elsewhere, and then returns. */
  private void loseOne(Trial trial, int victim) {
    LocalCluster cluster = trial.cluster();
    int from = trial.nextSecond();
    mark(trial, cluster.node(victim).name() + " dies");
    cluster.node(victim).kill();
    boolean rebuilt =
        Pause.until(
            SETTLE_SECONDS,
            () ->
                Insight.overview(trial).path("nodes").path(victim).path("replicas").asInt(1) == 0);
    record(trial, "stays dead", from, rebuilt);
    from = trial.nextSecond();
    mark(trial, "back");
    trial.mend();
    settle(trial, "it returns", from);
  }

  /** A node that is part of a move or a split, if there is one. */
  private static int busyNode(Trial trial, SplittableRandom random) {
    int any = random.nextInt(trial.cluster().size());
    return Insight.overview(trial).at("/orders/0/nodes/" + random.nextInt(3)).asInt(any);
  }

  private boolean settle(Trial trial, String name, int from) {
    boolean settled =
        Pause.until(
            SETTLE_SECONDS,
            () -> {
              JsonNode overview = Insight.overview(trial);
              return overview.path("settled").asBoolean(false)
                  && overview
                      .path("nodes")
                      .valueStream()
                      .allMatch(n -> n.path("alive").asBoolean(false));
            });
    record(trial, name, from, settled);
    return settled;
  }

  private void record(Trial trial, String name, int from, boolean settled) {
    JsonNode overview = Insight.overview(trial);
    int size = trial.cluster().size();
    int shards = overview.path("shards").asInt(0);
    double most =
        overview
            .path("nodes")
            .valueStream()
            .mapToDouble(node -> node.path("share").asDouble(0))
            .max()
            .orElse(Double.NaN);
    int to = say(trial, (settled ? "settled, with " : "NOT settled, with ") + shards + " shards");
    stages.add(new Stage(name, size, shards, new Span(from, to + 1), settled, most * size / 3));
  }

  @Override
  List<String> plotted() {
    return List.of("checkout");
  }

  @Override
  Plot plot(Trial trial, Span whole) {
    return withGaps(super.plot(trial, whole), trial, whole);
  }
}
