package dev.skald.verify.bench;

import dev.skald.verify.cluster.Child;
import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.figures.Timeline;
import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.http.Pause;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.trial.Trial;
import dev.skald.verify.trial.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Two million reminders fall due together, while checkouts go on. */
@Command(name = "nine-oclock", description = "Two million reminders are due at one instant.")
public final class NineOClock extends Scenario {
  private static final int REMINDERS = 2_000_000;
  private static final int SECONDS_TO_FIRE = 10;

  /** With a death, under a load that is given as a share of the capacity. */
  private static final int SECONDS_WHEN_BUSY = 20;

  private static final int RATE = 5000;
  private static final int KILL_AFTER_SECONDS = 1;

  /** What a failover may take. Checkouts sent in that time are reported, but have no target. */
  private static final int FAILOVER_SECONDS = 2;

  private static final String SENT_IN_OUTAGE = "sent while down";

  /** What else happens at the due time. */
  enum Variant {
    CALM,
    KILL,
    DOWN;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(
      names = "--variant",
      split = ",",
      description = "calm, kill (a node, mid-burst), down (the cluster) (default: all).")
  private List<Variant> variants = new ArrayList<>();

  @Mixin private LoadShare share = new LoadShare();

  private int sleepers;
  private double rate;

  @Override
  List<String> prepare() {
    require(share.isValid(), "--load or --rate is out of range");
    return List.of();
  }

  @Override
  void drive(Trial trial) {
    Checkouts mix = openShop(trial);
    if (share.isGiven()) {
      rate = share.find(this, trial, mix, 0);
    } else {
      rate = scaled(RATE);
      warmUp(trial, rate, mix);
      trial.drain();
    }
    // A first, small round shows how fast reminders can be set, and so when the rest can be due.
    long began = trial.engine().now();
    set(trial, scaled(REMINDERS / 10.0), System.currentTimeMillis());
    int secondsToSet = (int) Math.ceil(10 * (trial.engine().now() - began) / 1e6);
    for (Variant variant : variants.isEmpty() ? List.of(Variant.values()) : variants) {
      burst(trial, variant, mix, secondsToSet);
    }
  }

  private void set(Trial trial, int count, long dueAt) {
    Jobs.callEach(trial.engine(), Calls.Kind.REMIND, sleepers, count, dueAt);
    sleepers += count;
  }

  private void burst(Trial trial, Variant variant, Checkouts mix, int secondsToSet) {
    Engine engine = trial.engine();
    int start = trial.nextSecond();
    int due = start + secondsToSet + 10;
    long dueAt = engine.epochMillis() + due * 1000L;
    say(trial, "setting %,d reminders for %d s".formatted(scaled(REMINDERS), due));
    set(trial, scaled(REMINDERS), dueAt);
    int ready = trial.nextSecond();
    for (int i = 1; i <= Math.min(200, sleepers); i++) {
      engine.start(Jobs.peek(sleepers - i, dueAt));
    }
    Engine.Flow load = engine.atRate(rate, mix);
    int from = variant == Variant.DOWN ? outage(trial, due, load, mix) : trial.awaitSecond(due);
    mark(trial, variant == Variant.DOWN ? "up" : "due");
    if (variant == Variant.KILL) {
      Pause.seconds(KILL_AFTER_SECONDS);
      trial.cluster().node(0).kill();
      mark(trial, "kill");
    }
    int allowed = share.isGiven() && variant == Variant.KILL ? SECONDS_WHEN_BUSY : SECONDS_TO_FIRE;
    Span span = new Span(from, trial.awaitSecond(from + allowed));
    Span recovery = new Span(from, trial.hold(variant == Variant.DOWN ? 15 : 3).to());
    trial.mend();
    // The load goes on for as long as any are left, or it would flatter a slow burst.
    Pause.until((double) Trial.PATIENCE.toSeconds(), () -> !anyLate(trial));
    trial.drain();
    afterAudit(
        card -> {
          Series fired = trial.timeline().series(Timeline.FIRED);
          Series checkouts = trial.timeline().series("checkout");
          Span instant = new Span(due, due + 1);
          double last = fired.finishedWaitMillis(instant, 100) / 1000 - (from - due);
          card.heading("Reminders: " + variant);
          card.atLeast("all were set ahead of time by", due - ready, "s", 1);
          card.atLeast("fired", (double) fired.offeredCount(instant), "", scaled(REMINDERS));
          String since = variant == Variant.DOWN ? "the cluster was healthy" : "the due time";
          card.atMost("the last fired, after " + since, last, "s", allowed);
          if (variant == Variant.CALM) {
            card.atMost("checkouts' wait, p99", checkouts.waitMillis(span, 99), "ms", P99_MILLIS);
          } else {
            int skipped = FAILOVER_SECONDS + (variant == Variant.KILL ? KILL_AFTER_SECONDS : 0);
            double settled = checkouts.waitMillis(new Span(from + skipped, span.to()), 99);
            card.figure("checkouts' wait, p99", checkouts.waitMillis(span, 99), "ms");
            card.atMost("the same from %d s on".formatted(skipped), settled, "ms", P99_MILLIS);
          }
          card.atLeast("checkouts finished", checkouts.finishedPercent(span), "%", 99);
          LoadShare.noteWindows(card, checkouts, new Span(due - 5, recovery.to()));
          if (variant == Variant.DOWN) {
            card.figure(
                "back within 100 ms for good, after", recoveredAfter(checkouts, recovery), "s");
            double first = fired.finishedWaitMillis(instant, 0) / 1000 - (from - due);
            card.figure("from the first firing to the last", last - first, "s");
            new ProviderTraffic(trial)
                .scoreSurge(
                    card,
                    new Span(due, recovery.to()),
                    new Span(due - 6, due - 3),
                    ProviderTraffic.MOST_AFTER_OUTAGE);
            scoreOutage(card, trial.timeline().series(SENT_IN_OUTAGE), new Span(start, span.to()));
          }
          Usage usage = trial.usage();
          double disk = (usage.diskBytes(ready) - usage.diskBytes(start)) / scaled(REMINDERS);
          card.figure("a node's disk for each pending", disk, "B");
          double memory = usage.peakMebibytes(new Span(start, span.to()));
          card.atMost("a node's memory", memory, "MiB", memoryMebibytes());
        });
  }

  private static boolean anyLate(Trial trial) {
    Pause.seconds(0.5);
    return Insight.total(Insight.metrics(trial), "skald_schedules_late_seconds") > 0;
  }

  /** No wait of these can be short. They may be refused, but not accepted and then dropped. */
  private static void scoreOutage(Scorecard card, Series sent, Span span) {
    card.figure("checkouts sent while it was down", (double) sent.offeredCount(span), "");
    card.figure("those that finished", sent.finishedPercent(span), "%");
    card.figure("their p99 wait", sent.finishedWaitMillis(span, 99), "ms");
    card.atMost("those accepted, and not finished", (double) sent.droppedCount(span), "", 0);
  }

  /**
   * Keeps the cluster down across the due second, and gives the second when it is healthy. The load
   * goes on, and its retries all arrive then. Few are waited for, or they would hold every one of
   * this client's connections.
   */
  private int outage(Trial trial, int due, Engine.Flow load, Checkouts mix) {
    Engine engine = trial.engine();
    trial.awaitSecond(due - 2);
    load.stop();
    Engine.Flow meanwhile = engine.atRate(rate, standardMix().label(SENT_IN_OUTAGE).detached());
    trial.cluster().nodes().forEach(Child::kill);
    mark(trial, "down");
    trial.awaitSecond(due + 2);
    trial.mend();
    meanwhile.stop();
    engine.atRate(rate, mix);
    return (int) (engine.now() / 1_000_000);
  }

  @Override
  List<String> plotted() {
    return List.of("checkout", SENT_IN_OUTAGE, Timeline.FIRED);
  }
}
