package dev.skald.verify.bench;

import dev.skald.verify.cluster.LocalCluster;
import dev.skald.verify.cluster.ProviderControl;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.http.Pause;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Job;
import dev.skald.verify.trial.Trial;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** New checkouts arrive while a dead node's old ones are finished. */
@Command(
    name = "backlog",
    description = "At 40%% of capacity, a node dies with 300,000 sagas that have hours to spare.")
public final class Backlog extends Scenario {
  private static final int VICTIM = 0;
  private static final int SAGAS = 300_000;
  private static final int AWAY_SECONDS = 20;
  private static final int PATIENCE_SECONDS = 600;
  private static final int WINDOW_SECONDS = 5;

  @Mixin private LoadShare load = new LoadShare();

  @Override
  List<String> prepare() {
    require(load.isValid(), "--load or --rate is out of range");
    return List.of("--app", "checkoutDeadlineSeconds=86400", "--set", "retainedLog=256MiB");
  }

  @Override
  void drive(Trial trial) {
    LocalCluster cluster = trial.cluster();
    Checkouts mix = openShop(trial);
    double rate = load.find(this, trial, mix, 0.4);
    Pause.until(60, () -> Insight.leadsItsShards(trial, VICTIM));
    Checkouts old = standardMix().label("backlog").duplicated(0, 0).detached().polled(1);
    List<Job> jobs = HostDeath.sagasOn(trial, VICTIM, old, scaled(SAGAS));
    // Those that wait for their outcomes would use up this client's connections.
    trial.engine().atRate(rate, standardMix().detached());
    trial.hold(5);
    Span normal = trial.hold(10);

    mark(trial, "the provider slows");
    cluster.provider().set(Map.of("latencyMedianMs", 8000, "latencyP99Ms", 8000));
    pileUp(trial, jobs, rate);
    double held = running(trial, VICTIM);
    cluster.node(VICTIM).kill();
    cluster.provider().set(ProviderControl.USUAL);
    int killed = trial.nextSecond() - 1;
    mark(trial, "kill");
    trial.hold(AWAY_SECONDS);
    mark(trial, "back");
    trial.mend();
    boolean drained =
        Pause.until(
            PATIENCE_SECONDS,
            () -> {
              Pause.seconds(1);
              return Insight.total(Insight.metrics(trial), "skald_sagas_running") < rate;
            });
    Span draining = new Span(killed, trial.nextSecond());
    mark(trial, "drained");
    ProviderTraffic provider = new ProviderTraffic(trial);
    afterAudit(
        card -> {
          Series checkouts = trial.timeline().series("checkout");
          card.heading("A death with a backlog");
          card.atLeast("sagas running on the node", held, "", scaled(SAGAS));
          card.atLeast(
              "new checkouts finished, of the worst 5 s", worst(checkouts, draining), "%", 50);
          card.figure("of all until it had drained", checkouts.finishedPercent(draining), "%");
          card.figure("their p50", checkouts.finishedWaitMillis(draining, 50), "ms");
          LoadShare.noteWindows(card, checkouts, draining);
          provider.scoreSurge(card, draining, normal);
          double took = drained ? draining.seconds() : Double.POSITIVE_INFINITY;
          card.atMost("it drained in", took, "s", AWAY_SECONDS + PATIENCE_SECONDS);
          Series pile = trial.timeline().series("backlog");
          card.atMost("its sagas that were undone", (double) pile.droppedCount(pile.span()), "", 0);
        });
  }

  /** Adds these to the load, until it has enough sagas running. */
  private void pileUp(Trial trial, List<Job> jobs, double rate) {
    AtomicInteger next = new AtomicInteger();
    Engine.Flow flow =
        trial
            .engine()
            .atRate(
                3 * rate / trial.cluster().size(),
                (lane, intended, done) -> {
                  int index = next.getAndIncrement();
                  if (index < jobs.size()) {
                    jobs.get(index).start(lane, intended, done);
                  } else {
                    done.run();
                  }
                });
    Pause.until(
        PATIENCE_SECONDS,
        () -> {
          Pause.seconds(0.5);
          return running(trial, VICTIM) >= scaled(SAGAS);
        });
    flow.stop();
  }

  private static double running(Trial trial, int node) {
    return Insight.total(List.of(Insight.metrics(trial).get(node)), "skald_sagas_running");
  }

  private static double worst(Series checkouts, Span span) {
    return span.each()
        .mapToDouble(
            at -> checkouts.finishedPercent(new Span(at, Math.min(span.to(), at + WINDOW_SECONDS))))
        .min()
        .orElse(Double.NaN);
  }

  @Override
  List<String> plotted() {
    return List.of("checkout", "backlog");
  }
}
