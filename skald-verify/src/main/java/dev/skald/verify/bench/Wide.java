package dev.skald.verify.bench;

import dev.skald.verify.cluster.Child;
import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Call;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Job;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import dev.skald.verify.trial.Trial;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Everything off the main path, each at its usual size and at ten times it. */
@Command(
    name = "wide",
    description = "Reads, journals, big carts, payloads, cold objects and more.")
public final class Wide extends Scenario {
  private static final int[] SIZES = {1, 10};
  private static final int COLD = 2000;

  /** Time for the last restart's slow start to end, and for a new normal rate to be learnt. */
  private static final int LEARNING_SECONDS = 12;

  @Option(names = "--seconds", description = "For each case and size (default: 3).")
  private int seconds = 3;

  @Option(names = "--only", split = ",", description = "Runs the cases with these names.")
  private List<String> only = new ArrayList<>();

  /** Gives what to run at 1 or 10 times the usual size. */
  private record Case(String name, IntFunction<Load> at) {}

  private record Load(String description, double rate, Job job) {}

  @Override
  List<String> prepare() {
    require(seconds > 0, "--seconds must be above 0");
    List<String> known =
        Stream.concat(
                cases(new Names("t", "c"), "").stream().map(Case::name),
                Stream.of("start-up", "cold"))
            .toList();
    require(known.containsAll(only), "--only takes any of " + known);
    return List.of();
  }

  private List<Case> cases(Names names, String adminToken) {
    Keys people = Keys.skewed(scaled(Checkouts.CUSTOMERS), 0.5);
    Keys goods = Keys.skewed(scaled(Checkouts.ITEMS), 0.99);
    Job read = walletReads(random -> names.wallet(people.next(random)));
    return List.of(
        new Case("reads", x -> new Load("", 5000.0 * x, read)),
        new Case(
            "journal",
            x -> new Load("pages of " + 50 * x, 200, journalPages(names, 50 * x, adminToken))),
        new Case("calls", x -> new Load("", 3000.0 * x, Jobs.events("wide", people, 1, 0))),
        new Case("carts", x -> new Load(100 * x + " lines", 50, mix().lines(100 * x))),
        new Case("payloads", x -> new Load(64 * x + " KB", 50, mix().note(64_000 * x))),
        new Case(
            "hot-wallet",
            x -> new Load("", 1000.0 * x, new Checkouts(Keys.only(0), goods).label("wide"))),
        new Case(
            "fan-out",
            x -> new Load("100 forwards each", 100.0 * x, Jobs.events("wide", people, 100, 1))),
        new Case(
            "duplicates", x -> new Load(10 * x + " copies", 200, mix().duplicated(1, 10 * x))));
  }

  private Checkouts mix() {
    return standardMix().label("wide");
  }

  private static Job walletReads(Function<RandomGenerator, String> keys) {
    return Jobs.reads(
        "wide",
        random -> Call.get(Names.objectPath("wallet", keys.apply(random))),
        body ->
            body.at("/state/balance").asLong(0) + body.at("/state/spent").asLong(0) == Jobs.AMPLE);
  }

  private static Job journalPages(Names names, int size, String adminToken) {
    return Jobs.reads(
        "wide",
        random ->
            Call.get(Insight.journalPath("stock", names.item(random.nextInt(3)), size))
                .header("Authorization", "Bearer " + adminToken),
        body -> !body.path("entries").isEmpty());
  }

  private boolean chosen(String name) {
    return only.isEmpty() || only.contains(name);
  }

  @Override
  void drive(Trial trial) {
    Names names = trial.engine().names();
    int firstCold = scaled(Checkouts.CUSTOMERS);
    int coldCount = scaled(COLD) * 11 * (seconds + 3);
    Jobs.callEach(trial.engine(), Calls.Kind.DEPOSIT, firstCold, coldCount, Jobs.AMPLE);
    warmUp(trial, scaled(10_000), openShop(trial));
    trial.drain();
    afterAudit(card -> card.heading("p99 wait, with the rate, p50 and share finished"));
    for (Case each : cases(names, trial.cluster().adminToken())) {
      for (int size : SIZES) {
        if (chosen(each.name)) {
          measure(trial, each.name, each.at.apply(size), 1);
        }
      }
    }
    if (chosen("start-up")) {
      for (double rate : new double[] {500, 5000}) {
        startUp(trial, "idle before", 0, rate);
        startUp(trial, "same load before", rate, rate);
      }
      startUp(trial, "2.5x the load", 200, 500);
      startUp(trial, "10x the load", 500, 5000);
    }
    if (chosen("cold")) {
      // Each is written once, long before, and read once, in an order that no cache can follow.
      if (!chosen("start-up")) {
        restart(trial);
      }
      AtomicInteger next = new AtomicInteger();
      Job cold =
          walletReads(random -> names.wallet(firstCold + next.getAndIncrement() % coldCount));
      for (int size : SIZES) {
        measure(trial, "cold", new Load("first reads", (double) COLD * size, cold), 1);
      }
    }
  }

  /** The slow start holds calls to the provider near their rate before the restart, if any. */
  private void startUp(Trial trial, String description, double rateBefore, double rate) {
    if (rateBefore > 0) {
      trial.engine().atRate(rateBefore * scale, standardMix());
    }
    trial.hold(LEARNING_SECONDS);
    trial.drain();
    restart(trial);
    measure(trial, "start-up", new Load(description, rate, mix()), 0);
  }

  private void restart(Trial trial) {
    trial.cluster().nodes().forEach(Child::kill);
    mark(trial, "restart");
    long began = trial.engine().now();
    trial.mend();
    double took = (trial.engine().now() - began) / 1e6;
    afterAudit(card -> card.atMost("all nodes restarted, and were healthy in", took, "s", 10));
  }

  private void measure(Trial trial, String name, Load load, int settleSeconds) {
    int from = trial.nextSecond() + settleSeconds;
    say(trial, name + " " + load.description);
    trial.engine().atRate(load.rate * scale, load.job);
    Span span = new Span(from, trial.awaitSecond(from + seconds));
    trial.drain();
    afterAudit(
        card -> {
          Series series = trial.timeline().series("wide");
          String row =
              "%-10s %-17s %,7.0f/s %7s ms %5s%%"
                  .formatted(
                      name,
                      load.description,
                      series.offeredRate(span),
                      Scorecard.number(series.waitMillis(span, 50)),
                      Scorecard.number(series.finishedPercent(span)));
          card.atMost(row, series.waitMillis(span, 99), "ms", P99_MILLIS);
        });
  }

  @Override
  List<String> plotted() {
    return List.of("wide");
  }
}
