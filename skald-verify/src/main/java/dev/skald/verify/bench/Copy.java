package dev.skald.verify.bench;

import dev.skald.verify.cluster.ClusterSpec;
import dev.skald.verify.cluster.LocalCluster;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.http.Pause;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.trial.Trial;
import java.util.List;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Replicas are copied between busy nodes. */
@Command(
    name = "copy",
    description =
        "At 70%% of capacity a node joins, and another dies and is rebuilt on the rest. The last"
            + " list of --cpus is the newcomer's.")
public final class Copy extends Scenario {
  private static final int VICTIM = 0;
  private static final int REBUILD_AFTER_SECONDS = 20;
  private static final int PATIENCE_SECONDS = 300;
  private static final int AFTER_SECONDS = 10;
  private static final double P99_WHILE_COPYING = 250;

  @Mixin private LoadShare load = new LoadShare();

  @Option(names = "--customers", description = "Wallets to store (default: 3000000).")
  private int customers = 3_000_000;

  @Override
  List<String> prepare() {
    require(load.isValid() && customers > 0, "--load, --rate or --customers is out of range");
    return List.of(
        "--set", "retainedLog=256MiB", "--set", "rebuildAfter=" + REBUILD_AFTER_SECONDS + "s");
  }

  @Override
  ClusterSpec adjust(ClusterSpec spec) {
    require(spec.cpus().size() != 3, "--cpus needs a fourth list, for the node that joins");
    return spec.withRoomFor(spec.nodes() + 1).withNodes(Math.max(3, spec.nodes() - 1));
  }

  @Override
  void drive(Trial trial) {
    LocalCluster cluster = trial.cluster();
    say(trial, "storing %,d wallets".formatted(scaled(customers)));
    Jobs.supply(trial.engine(), scaled(customers), scaled(Checkouts.ITEMS));
    Checkouts mix = Checkouts.standard(scaled(customers), scaled(Checkouts.ITEMS));
    trial.engine().atRate(load.find(this, trial, mix, 0.7), mix);
    trial.hold(3);

    Span before = trial.hold(AFTER_SECONDS);
    mark(trial, "a node joins");
    int newcomer = cluster.size();
    cluster.grow(1);
    watch(
        trial,
        "A node joins",
        before,
        overview ->
            overview.path("settled").asBoolean(false)
                && overview.path("nodes").path(newcomer).path("leads").asInt(0) > 0);
    trial.engine().reach(cluster.target());

    trial.hold(3);
    cluster.node(VICTIM).kill();
    int died = trial.nextSecond();
    mark(trial, "a node dies");
    Span without = new Span(died + 10, trial.awaitSecond(died + REBUILD_AFTER_SECONDS - 2));
    watch(
        trial,
        "A dead node is rebuilt",
        without,
        overview -> overview.path("nodes").path(VICTIM).path("replicas").asInt(1) == 0);
    trial.drain();
    trial.mend();
  }

  private void watch(Trial trial, String heading, Span before, Predicate<JsonNode> done) {
    boolean ended = Pause.until(PATIENCE_SECONDS, () -> done.test(Insight.overview(trial)));
    double took = ended ? trial.nextSecond() - before.to() : Double.POSITIVE_INFINITY;
    mark(trial, "copied");
    double stored = trial.cluster().diskBytes(VICTIM + 1) / 1e6;
    Span span = new Span(before.to(), trial.hold(AFTER_SECONDS).to());
    afterAudit(
        card -> {
          Series checkouts = trial.timeline().series("checkout");
          card.heading(heading);
          card.figure("a node's data folder", Math.rint(stored), "MB");
          card.atMost("it took", took, "s", PATIENCE_SECONDS);
          card.figure("p99 just before", checkouts.waitMillis(before, 99), "ms");
          scoreSteady(card, checkouts, span, P99_WHILE_COPYING);
          LoadShare.noteWindows(card, checkouts, span);
        });
  }

  @Override
  List<String> plotted() {
    return List.of("checkout");
  }
}
