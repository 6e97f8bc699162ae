package dev.skald.verify.bench;

import dev.skald.verify.cluster.Child;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.http.Pause;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.trial.Trial;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** Leaders change while nodes are busy, and cold ones take over. */
@Command(
    name = "return",
    description =
        "A node dies at 60%% of capacity and returns at 70%%, and then all restart at once.")
public final class Return extends Scenario {
  private static final int VICTIM = 1;
  private static final double SHARE = 0.7;
  private static final double SHARE_AT_DEATH = 0.6;
  private static final int EVEN_SECONDS = 5;
  private static final int RECOVERY_SECONDS = 10;
  private static final double RETURN_P99_MILLIS = 150;
  private static final int RESTART_SECONDS = 15;
  private static final int PATIENCE_SECONDS = 60;

  @Mixin private LoadShare load = new LoadShare();

  @Override
  List<String> prepare() {
    require(load.isValid(), "--load or --rate is out of range");
    return List.of();
  }

  @Override
  void drive(Trial trial) {
    Checkouts mix = openShop(trial);
    double rate = load.find(this, trial, mix, SHARE);
    double atDeath = rate * SHARE_AT_DEATH / SHARE;
    trial.engine().atRate(atDeath, mix);
    trial.hold(5);
    die(trial);
    trial.engine().atRate(rate - atDeath, mix);
    comeBack(trial);
    restartAll(trial);
  }

  private void die(Trial trial) {
    int shards = leadsOf(trial, IntStream.range(0, trial.cluster().size())).sum();
    int died = trial.awaitSecond(trial.nextSecond());
    trial.cluster().node(VICTIM).kill();
    mark(trial, "a node dies");
    boolean even = Pause.until(RECOVERY_SECONDS, () -> survivorsAreEven(trial, shards));
    double took = even ? trial.engine().now() / 1e6 - died : Double.POSITIVE_INFINITY;
    say(trial, even ? "the survivors are even" : "the survivors are still uneven");
    Span after = new Span(died + RECOVERY_SECONDS, trial.awaitSecond(died + RECOVERY_SECONDS + 5));
    afterAudit(
        card -> {
          card.heading("A node dies");
          card.atMost("the survivors were even after", took, "s", EVEN_SECONDS);
          card.atMost("p99 from 10 s on", checkouts(trial).waitMillis(after, 99), "ms", P99_MILLIS);
          LoadShare.noteWindows(card, checkouts(trial), new Span(died, after.to()));
        });
  }

  private static boolean survivorsAreEven(Trial trial, int shards) {
    IntStream survivors = IntStream.range(0, trial.cluster().size()).filter(node -> node != VICTIM);
    IntSummaryStatistics led = leadsOf(trial, survivors).summaryStatistics();
    return led.getSum() == shards && led.getMax() - led.getMin() <= 1;
  }

  private static IntStream leadsOf(Trial trial, IntStream nodes) {
    JsonNode all = Insight.overview(trial).path("nodes");
    return nodes.map(node -> all.path(node).path("leads").asInt(0));
  }

  private void comeBack(Trial trial) {
    int started = trial.nextSecond();
    takeRefusals(trial);
    trial.cluster().node(VICTIM).start();
    mark(trial, "it is started");
    boolean steady = Pause.until(PATIENCE_SECONDS, () -> isSteady(trial));
    double steadyAfter = steady ? trial.nextSecond() - started : Double.POSITIVE_INFINITY;
    mark(trial, steady ? "it is steady" : "it is still not steady");
    boolean back =
        Pause.until(
            started + PATIENCE_SECONDS - trial.nextSecond(),
            () ->
                leadsOf(trial, IntStream.of(VICTIM)).sum() > 0
                    && Insight.leadsItsShards(trial, VICTIM));
    double took = back ? trial.nextSecond() - started : Double.POSITIVE_INFINITY;
    mark(trial, back ? "it leads its shards" : "it still does not lead all its shards");
    Span span = new Span(started, trial.hold(RECOVERY_SECONDS).to());
    long refusals = takeRefusals(trial);
    // The scorecard must wait for the audit, which is long after a bad run.
    say(trial, refusals + " refusals since its start");
    afterAudit(
        card -> {
          card.heading("It returns");
          card.atMost("it was steady after", steadyAfter, "s", PATIENCE_SECONDS);
          card.atMost("it led its shards after", took, "s", PATIENCE_SECONDS);
          card.atMost("refusals", (double) refusals, "", 0);
          card.atMost("p99", checkouts(trial).waitMillis(span, 99), "ms", RETURN_P99_MILLIS);
          LoadShare.noteWindows(card, checkouts(trial), span);
        });
  }

  private static boolean isSteady(Trial trial) {
    return trial.cluster().admin().healthy(VICTIM);
  }

  private static long takeRefusals(Trial trial) {
    return trial.engine().progress().takeFailures().getOrDefault(429, 0L);
  }

  private void restartAll(Trial trial) {
    trial.hold(3); // So that the return's last checkouts have ended.
    trial.cluster().nodes().forEach(Child::kill);
    int started = trial.awaitSecond(trial.nextSecond());
    trial.cluster().nodes().forEach(Child::start);
    mark(trial, "all restart");
    Span span = new Span(started, trial.awaitSecond(started + 2 * RESTART_SECONDS));
    say(trial, takeRefusals(trial) + " refusals since the restart");
    trial.mend();
    afterAudit(
        card -> {
          card.heading("All restart");
          card.atMost("normal after", recoveredAfter(checkouts(trial), span), "s", RESTART_SECONDS);
          LoadShare.noteWindows(card, checkouts(trial), span);
        });
  }

  private static Series checkouts(Trial trial) {
    return trial.timeline().series("checkout");
  }

  @Override
  List<String> plotted() {
    return List.of("checkout");
  }
}
