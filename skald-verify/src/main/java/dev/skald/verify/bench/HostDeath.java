package dev.skald.verify.bench;

import dev.skald.verify.cluster.LocalCluster;
import dev.skald.verify.cluster.ProviderControl;
import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Pause;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Job;
import dev.skald.verify.load.Keys;
import dev.skald.verify.trial.Trial;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A node dies with a large backlog, under normal load. */
@Command(name = "host-death", description = "A node dies with 300,000 steps in flight.")
public final class HostDeath extends Scenario {
  private static final int VICTIM = 0;
  private static final int STEPS = 300_000;
  private static final int NORMAL_RATE = 3000;
  private static final int CART_LINES = 100;

  /** What the backlog is made of. */
  enum Backlog {
    /** Sagas on the dying node, waiting for a slow provider. */
    CHARGES,
    /** Reservations bound for the dying node's items. */
    STEPS;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(names = "--backlog", split = ",", description = "charges, steps (default: both).")
  private List<Backlog> backlogs = new ArrayList<>();

  @Option(names = "--provider-limit", description = "Calls a second to allow (default: no limit).")
  private int providerLimit;

  @Option(
      names = "--patient",
      description = "Gives checkouts a day, so that none of the backlog is refused as too late.")
  private boolean patient;

  private final AtomicInteger unfinished = new AtomicInteger();

  @Override
  List<String> prepare() {
    require(providerLimit >= 0, "--provider-limit can't be negative");
    return List.of(
        "--app",
        "providerMaxPerSecond=" + providerLimit,
        "--app",
        "checkoutDeadlineSeconds=" + (patient ? 86_400 : 30));
  }

  /** With no deadline and no limit, 100,000 calls on a shard go at a third of its normal rate. */
  private int drainLimitSeconds() {
    return patient && providerLimit == 0 ? 1200 : 120;
  }

  @Override
  void drive(Trial trial) {
    Checkouts mix = openShop(trial);
    warmUp(trial, scaled(NORMAL_RATE), mix);
    trial.engine().probe(Trial.PROBES, 200);
    burst(trial, mix, "with no fault");
    for (Backlog backlog : backlogs.isEmpty() ? List.of(Backlog.values()) : backlogs) {
      die(trial, backlog);
    }
    burst(trial, mix, "10 s after the node was healthy again");
  }

  /** What protects the provider after a fault must not hold back ordinary traffic. */
  private void burst(Trial trial, Checkouts mix, String when) {
    if (providerLimit > 0) {
      return;
    }
    trial.hold(10);
    mark(trial, "burst");
    Engine.Flow burst = trial.engine().atRate(3.0 * scaled(NORMAL_RATE), mix);
    Span span = trial.hold(3);
    burst.stop();
    trial.hold(3);
    afterAudit(
        card -> {
          card.heading("Four times the load, " + when);
          scoreSteady(card, trial.timeline().series("checkout"), span, P99_MILLIS);
        });
  }

  private void die(Trial trial, Backlog backlog) {
    Engine engine = trial.engine();
    LocalCluster cluster = trial.cluster();
    if (!Pause.until(60, () -> Insight.leadsItsShards(trial, VICTIM))) {
      throw new IllegalStateException("The node that is to die has not taken its shards back");
    }
    List<Job> jobs = backlog == Backlog.CHARGES ? sagasOnVictim(trial) : cartsForVictim(trial);
    Span normal = trial.hold(8);
    mark(trial, "backlog of " + backlog);
    long began = engine.now();
    if (backlog == Backlog.CHARGES) {
      cluster.provider().set(Map.of("latencyMedianMs", 15_000, "latencyP99Ms", 15_000));
      launch(engine, jobs, 10);
    } else {
      // Frozen first, so that steps pile up for it until another node takes over.
      cluster.node(VICTIM).pause();
      launch(engine, jobs, 0.3);
    }
    long killed = backlog == Backlog.CHARGES ? engine.now() : began;
    cluster.node(VICTIM).kill();
    mark(trial, "kill");
    cluster.provider().set(ProviderControl.USUAL);
    int from = (int) (engine.now() / 1_000_000);
    long refundsBefore = cluster.provider().summary().path("refunds").asLong();
    boolean drained = Pause.until(drainLimitSeconds(), () -> unfinished.get() == 0);
    mark(trial, "drained");
    Span draining = new Span(from, trial.nextSecond());
    long refunds = cluster.provider().summary().path("refunds").asLong() - refundsBefore;
    trial.hold(9);
    Span after = trial.hold(5);
    trial.mend();
    mark(trial, "back");
    afterAudit(
        card -> {
          Series load = trial.timeline().series("checkout");
          Series pile = trial.timeline().series("backlog");
          Span whole = new Span(normal.to(), after.to());
          long accepted = pile.offeredCount(whole) - pile.refusedCount(whole);
          long steps = accepted * (backlog == Backlog.CHARGES ? 1 : CART_LINES);
          double gap = trial.timeline().longestGapMillis(killed, after.to() * 1_000_000L);
          card.heading("A backlog of " + backlog);
          card.figure(
              "steps accepted, of %,d offered".formatted(scaled(STEPS)), (double) steps, "");
          card.atMost("longest gap in service", gap, "ms", 2000);
          card.atMost(
              "a node's memory", trial.usage().peakMebibytes(whole), "MiB", memoryMebibytes());
          scoreProvider(trial, card, normal, new Span(from, after.to()));
          double took = drained ? draining.seconds() : Double.POSITIVE_INFINITY;
          card.atMost("the backlog drained in", took, "s", drainLimitSeconds());
          double missed = (double) pile.droppedCount(whole);
          card.atMost("its sagas that missed their deadline", missed, "", accepted / 20.0);
          card.figure("others that missed theirs", (double) load.droppedCount(whole), "");
          card.figure("refunds meanwhile", (double) refunds, "");
          card.figure("new checkouts finished meanwhile", load.finishedPercent(draining), "%");
          card.figure("normal p99", load.waitMillis(normal, 99), "ms");
          double usual = 2 * load.waitMillis(normal, 99);
          card.atMost("p99 10 s after the drain", load.waitMillis(after, 99), "ms", usual);
        });
  }

  private void scoreProvider(Trial trial, Scorecard card, Span normal, Span span) {
    if (providerLimit == 0) {
      card.atMost("provider's peak over normal", providerSurge(trial, span, normal), "x", 1.5);
    } else {
      double peak = span.each().mapToDouble(providerCalls(trial)).max().orElse(Double.NaN);
      card.atMost("provider's peak", peak, "/s", providerLimit);
    }
  }

  /** Starts every job over about so many seconds. */
  private void launch(Engine engine, List<Job> jobs, double seconds) {
    AtomicInteger next = new AtomicInteger();
    unfinished.addAndGet(jobs.size());
    Engine.Flow flow =
        engine.atRate(
            jobs.size() / seconds,
            (lane, intended, done) -> {
              int index = next.getAndIncrement();
              if (index >= jobs.size()) {
                done.run();
                return;
              }
              Runnable counted =
                  () -> {
                    unfinished.decrementAndGet();
                    done.run();
                  };
              jobs.get(index).start(lane, intended, counted);
            });
    Pause.until(60 + seconds, () -> next.get() >= jobs.size());
    flow.stop();
  }

  private List<Job> sagasOnVictim(Trial trial) {
    Checkouts mix = standardMix().label("backlog").duplicated(0, 0).impatient(1).detached();
    int candidates = scaled(STEPS * 1.1) * trial.cluster().size();
    int first = trial.engine().takeCheckoutNumbers(candidates);
    Names names = trial.engine().names();
    return IntStream.of(
            Insight.ledBy(trial, VICTIM, true, "checkout", names::checkout, first, candidates))
        .limit(scaled(STEPS))
        .mapToObj(mix::numbered)
        .toList();
  }

  /** The sagas themselves live on the survivors, and are started through them. */
  private List<Job> cartsForVictim(Trial trial) {
    Names names = trial.engine().names();
    int[] items =
        Insight.ledBy(trial, VICTIM, true, "stock", names::item, 0, scaled(Checkouts.ITEMS));
    Keys onVictim = random -> items[random.nextInt(items.length)];
    Checkouts mix =
        new Checkouts(Keys.even(0, scaled(Checkouts.CUSTOMERS)), onVictim)
            .lines(CART_LINES)
            .duplicated(0, 0)
            .avoiding(VICTIM)
            .label("backlog");
    int carts = Math.ceilDiv(scaled(STEPS), CART_LINES);
    int first = trial.engine().takeCheckoutNumbers(10 * carts);
    return IntStream.of(
            Insight.ledBy(trial, VICTIM, false, "checkout", names::checkout, first, 10 * carts))
        .limit(carts)
        .mapToObj(mix::numbered)
        .toList();
  }

  @Override
  List<String> plotted() {
    return List.of("checkout", "backlog");
  }
}
