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
  private static final int CART_LINES = 100;
  private static final int DEADLINE_SECONDS = 30;
  private static final int RECOVERY_SECONDS = 10;
  private static final int DRAIN_PATIENCE_SECONDS = 400;

  /** What every scenario may leave unfinished, since a p99 says nothing of it. */
  private static final double MISSED_PERCENT = 1;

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
      description =
          "Gives checkouts a day, so that none of the backlog is refused as too late. With no"
              + " limit, the normal load is 15,000 a second, so that it drains in minutes.")
  private boolean patient;

  private final AtomicInteger unfinished = new AtomicInteger();

  /**
   * What is known of one death before the audit.
   *
   * @param inFlight the steps that were under way when the node was killed
   * @param draining ends with the second in which the last of the backlog ended
   * @param refundPercent refunds as a share of charges, from the backlog's start to its end
   */
  private record Death(
      Backlog backlog,
      Span normal,
      long stoppedMicros,
      double inFlight,
      Span draining,
      boolean drained,
      double refundPercent,
      Span after,
      Span whole) {}

  @Override
  List<String> prepare() {
    require(providerLimit >= 0, "--provider-limit can't be negative");
    return List.of(
        "--app",
        "providerMaxPerSecond=" + providerLimit,
        "--app",
        "checkoutDeadlineSeconds=" + (patient ? 86_400 : DEADLINE_SECONDS));
  }

  /** With no limit, a backlog drains on what the normal rate leaves under its ceiling. */
  private int normalRate() {
    return scaled(patient && providerLimit == 0 ? 15_000 : 3000);
  }

  @Override
  void drive(Trial trial) {
    Checkouts mix = openShop(trial);
    warmUp(trial, normalRate(), mix);
    trial.engine().probe(Trial.PROBES, 200);
    trial.hold(RECOVERY_SECONDS);
    burst(trial, mix, "with no fault");
    for (Backlog backlog : backlogs.isEmpty() ? List.of(Backlog.values()) : backlogs) {
      Death death = die(trial, backlog);
      afterAudit(card -> score(trial, card, death));
    }
    burst(trial, mix, "10 s after the node was healthy again");
  }

  /**
   * What protects the provider after a fault must not hold back ordinary traffic. A limit would,
   * and four times a patient run's load is more than the nodes can take.
   */
  private void burst(Trial trial, Checkouts mix, String when) {
    if (providerLimit > 0 || patient) {
      return;
    }
    mark(trial, "burst");
    Engine.Flow burst = trial.engine().atRate(3.0 * normalRate(), mix);
    Span span = trial.hold(3);
    burst.stop();
    trial.hold(3);
    afterAudit(
        card -> {
          card.heading("Four times the load, " + when);
          scoreSteady(card, trial.timeline().series("checkout"), span, P99_MILLIS);
        });
  }

  private Death die(Trial trial, Backlog backlog) {
    Engine engine = trial.engine();
    LocalCluster cluster = trial.cluster();
    if (!Pause.until(60, () -> Insight.leadsItsShards(trial, VICTIM))) {
      throw new IllegalStateException("The node that is to die has not taken its shards back");
    }
    List<Job> jobs = backlog == Backlog.CHARGES ? sagasOnVictim(trial) : cartsForVictim(trial);
    Span normal = trial.hold(10);
    ProviderTraffic before = new ProviderTraffic(trial);
    mark(trial, "backlog of " + backlog);
    long began = engine.now();
    double inFlight =
        backlog == Backlog.CHARGES ? pileUpCharges(trial, jobs) : pileUpSteps(trial, jobs);
    long stopped = backlog == Backlog.CHARGES ? engine.now() : began;
    cluster.node(VICTIM).kill();
    mark(trial, "kill");
    cluster.provider().set(ProviderControl.USUAL);
    int from = (int) (engine.now() / 1_000_000);
    boolean drained = Pause.until(DRAIN_PATIENCE_SECONDS, () -> unfinished.get() == 0);
    Span draining = new Span(from, (int) (engine.now() / 1_000_000) + 1);
    mark(trial, "drained");
    double refundPercent = new ProviderTraffic(trial).refundPercentSince(before);
    int recovered = draining.to() - 1 + RECOVERY_SECONDS;
    Span after = new Span(recovered, trial.awaitSecond(recovered + 5));
    trial.mend();
    mark(trial, "back");
    Span whole = new Span(normal.to(), trial.hold(RECOVERY_SECONDS - 1).to() - 1);
    return new Death(
        backlog, normal, stopped, inFlight, draining, drained, refundPercent, after, whole);
  }

  /** Gives how many more sagas are then open on the node, by its own count. */
  private double pileUpCharges(Trial trial, List<Job> jobs) {
    double before = Insight.openSagas(trial, VICTIM);
    trial.cluster().provider().set(Map.of("latencyMedianMs", 15_000, "latencyP99Ms", 15_000));
    // To accept them all in less would overload the one node that they are sent to.
    launch(trial.engine(), jobs, patient ? 16 : 10);
    if (patient) {
      Pause.until(5, () -> Insight.openSagas(trial, VICTIM) - before >= jobs.size());
    }
    return Insight.openSagas(trial, VICTIM) - before;
  }

  /** The node is frozen first, so that steps pile up for it until another takes over. */
  private double pileUpSteps(Trial trial, List<Job> jobs) {
    trial.cluster().node(VICTIM).pause();
    launch(trial.engine(), jobs, 0.2);
    return (double) unfinished.get() * CART_LINES;
  }

  private void score(Trial trial, Scorecard card, Death death) {
    Series load = trial.timeline().series("checkout");
    Series pile = trial.timeline().series("backlog");
    Span whole = death.whole();
    long accepted = pile.offeredCount(whole) - pile.refusedCount(whole);
    boolean takesAll = patient || death.backlog() == Backlog.STEPS;
    double due = takesAll ? scaled(STEPS) : servableInTime(trial);
    card.heading("A backlog of %s, under %,d a second".formatted(death.backlog(), normalRate()));
    card.atLeast(
        "steps accepted, of %,d offered".formatted(scaled(STEPS)),
        (double) accepted * (death.backlog() == Backlog.CHARGES ? 1 : CART_LINES),
        "",
        due);
    card.atLeast("steps in flight at the kill", death.inFlight(), "", due);
    double gap = trial.timeline().longestGapMillis(death.stoppedMicros(), whole.to() * 1_000_000L);
    card.atMost("longest gap in service", gap, "ms", 2000);
    card.atMost("a node's memory", trial.usage().peakMebibytes(whole), "MiB", memoryMebibytes());
    ProviderTraffic provider = new ProviderTraffic(trial);
    if (providerLimit == 0) {
      // Until the provider is seen to be slow, those starts are a burst, which must not be paced.
      Span burst =
          new Span(whole.from(), whole.from() + (death.backlog() == Backlog.CHARGES ? 2 : 0));
      provider.scoreSurge(card, new Span(burst.to(), whole.to()), death.normal());
      // On few cores that burst can outlast its two seconds.
      Span sinceKill = new Span(death.draining().from(), whole.to());
      card.figure(
          "the same, from the kill on",
          provider.peak(sinceKill) / provider.rate(death.normal()),
          "x");
    } else {
      Span always = new Span(0, load.span().to());
      card.atMost("provider's peak in the whole run", provider.peak(always), "/s", providerLimit);
    }

    double took = death.drained() ? death.draining().seconds() : Double.POSITIVE_INFINITY;
    card.atMost("the backlog drained in", took, "s", DRAIN_PATIENCE_SECONDS);
    double missable = takesAll ? 0 : MISSED_PERCENT / 100;
    double others = load.offeredCount(whole) - load.refusedCount(whole);
    card.atMost(
        "its sagas that missed their deadline",
        (double) pile.droppedCount(whole),
        "",
        Math.floor(missable * accepted));
    card.atMost(
        "others that missed theirs",
        (double) load.droppedCount(whole),
        "",
        Math.floor(missable * others));
    card.atMost(
        "refunds, of the charges meanwhile",
        death.refundPercent(),
        "%",
        ProviderTraffic.USUAL_REFUND_PERCENT + MISSED_PERCENT);
    double finished = load.finishedPercent(death.draining());
    if (takesAll) {
      card.atLeast("new checkouts finished meanwhile", finished, "%", 100 - MISSED_PERCENT);
    } else {
      card.figure("new checkouts finished meanwhile", finished, "%");
    }
    card.figure("their p99", load.finishedWaitMillis(death.draining(), 99), "ms");
    card.figure("normal p99", load.waitMillis(death.normal(), 99), "ms");
    card.atMost(
        "p99 10 s after the drain",
        load.waitMillis(death.after(), 99),
        "ms",
        normalP99Limit(load, death.normal()));
  }

  /** The calls that one node's share of the spare rate can make within a deadline. */
  private double servableInTime(Trial trial) {
    double spare = (ProviderTraffic.MOST_OVER_NORMAL - 1) * normalRate();
    return Math.floor(DEADLINE_SECONDS * spare / trial.cluster().size());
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
    // The sample is polled, since waiting for it would take the normal load's connections.
    Checkouts mix = standardMix().label("backlog").duplicated(0, 0).detached().polled(1);
    mix.impatient(patient ? 0 : 1);
    return sagasOn(trial, VICTIM, mix, scaled(STEPS));
  }

  /** So many checkouts whose sagas that node leads. */
  static List<Job> sagasOn(Trial trial, int node, Checkouts mix, int count) {
    int candidates = (int) Math.ceil(count * 1.1) * trial.cluster().size();
    int first = trial.engine().takeCheckoutNumbers(candidates);
    Names names = trial.engine().names();
    return IntStream.of(
            Insight.ledBy(trial, node, true, "checkout", names::checkout, first, candidates))
        .limit(count)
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
