package dev.skald.verify.bench;

import dev.skald.verify.figures.Plot;
import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.http.Pause;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import dev.skald.verify.load.Progress;
import dev.skald.verify.trial.Trial;
import dev.skald.verify.trial.Usage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The main benchmark. */
@Command(name = "checkout", description = "Checkouts at a fixed rate, or a sweep of rates.")
public final class CheckoutBench extends Scenario {
  private static final int REQUIRED_RATE = 25_000;
  private static final int REQUIRED_RATE_WITH_JAVA_CLIENT = 70_000;
  private static final int SETTLE_SECONDS = 2;

  @Option(names = "--rate", description = "Checkouts a second (default: 25000).")
  private double rate = REQUIRED_RATE;

  @Option(
      names = "--sweep",
      split = ",",
      arity = "0..1",
      fallbackValue =
          "500,2500,5000,10000,15000,20000,25000,30000,40000,50000,60000,70000,80000,100000",
      paramLabel = "RATE",
      description = "Tries rising rates until two miss, and plots wait against load.")
  private List<Integer> sweep = new ArrayList<>();

  @Option(names = "--seconds", description = "For each rate (default: 30, or 8 in a sweep).")
  private @Nullable Integer seconds;

  @Option(names = "--customers", description = "Wallets to store (default: 100000).")
  private int customers = Checkouts.CUSTOMERS;

  @Option(names = "--items", description = "Items to store (default: 10000).")
  private int items = Checkouts.ITEMS;

  @Option(names = "--even", description = "Makes every item and customer equally popular.")
  private boolean even;

  @Option(names = "--provider-ms", description = "Its median; p99 is 5 times it (default: 50).")
  private int providerMillis = 50;

  @Option(
      names = "--java-client",
      description = "Starts checkouts through the Java client, in place of plain HTTP/1.1.")
  private boolean javaClient;

  @Option(names = "--provider-http2", description = "Has the provider offer HTTP/2 to the nodes.")
  private boolean providerHttp2;

  private final List<Span> steps = new ArrayList<>();

  @Override
  List<String> prepare() {
    require(rate > 0 && sweep.stream().allMatch(step -> step > 0), "Rates must be above 0");
    require(customers > 0 && items > 0, "--customers and --items must be above 0");
    require(seconds == null || seconds > 0, "--seconds must be above 0");
    Collections.sort(sweep);
    return List.of();
  }

  @Override
  void drive(Trial trial) {
    trial
        .cluster()
        .provider()
        .set(
            Map.of(
                "latencyMedianMs",
                providerMillis,
                "latencyP99Ms",
                5 * providerMillis,
                "http2",
                providerHttp2));
    say(trial, "storing %,d wallets and %,d items".formatted(scaled(customers), scaled(items)));
    Jobs.supply(trial.engine(), scaled(customers), scaled(items));
    if (javaClient) {
      trial.engine().useJavaClient(trial.cluster().target());
    }
    Checkouts mix =
        even
            ? new Checkouts(Keys.even(0, scaled(customers)), Keys.even(0, scaled(items)))
            : Checkouts.standard(scaled(customers), scaled(items));
    if (sweep.isEmpty()) {
      steady(trial, mix);
    } else {
      sweep(trial, mix);
    }
  }

  private void steady(Trial trial, Checkouts mix) {
    warmUp(trial, rate * scale, mix);
    mark(trial, "measuring");
    Span span = trial.hold(Objects.requireNonNullElse(seconds, 30));
    afterAudit(card -> score(card, trial, span, memoryMebibytes()));
  }

  /** Scores checkouts at a fixed rate. In a span of over a minute, each minute has the target. */
  static void score(Scorecard card, Trial trial, Span span, double memoryMebibytes) {
    Series series = trial.timeline().series("checkout");
    Usage usage = trial.usage();
    card.heading("Checkouts");
    scoreSteady(card, series, span, P99_MILLIS);
    scoreCost(card, trial, series, span);
    card.atMost("a node's memory", usage.peakMebibytes(span), "MiB", memoryMebibytes);
    double growth = usage.diskBytes(span.to()) - usage.diskBytes(span.from());
    card.figure("a node's disk growth for each", growth / series.offeredCount(span), "B");
    for (int end = span.from() + 60; span.seconds() > 60 && end <= span.to(); end += 60) {
      String name =
          "minute %d, %,.0f MiB on a disk: p99"
              .formatted((end - span.from()) / 60, usage.diskBytes(end) / (1 << 20));
      card.atMost(name, series.waitMillis(new Span(end - 60, end), 99), "ms", P99_MILLIS);
    }
  }

  private void sweep(Trial trial, Checkouts mix) {
    warmUp(trial, scaled(Math.min(10_000, sweep.getLast())), mix);
    Progress progress = trial.engine().progress();
    int behind = 0;
    for (int i = 0; i < sweep.size() && behind < 2; i++) {
      trial.drain();
      int stepRate = scaled(sweep.get(i));
      say(trial, "%,d a second".formatted(stepRate));
      trial.engine().atRate(stepRate, mix);
      Pause.seconds(SETTLE_SECONDS);
      long open = progress.started() - progress.ended();
      steps.add(trial.hold(Objects.requireNonNullElse(seconds, 8)));
      behind += progress.started() - progress.ended() - open > stepRate / 4 + 50 ? 1 : 0;
    }
    afterAudit(card -> scoreSweep(trial, card));
  }

  private void scoreSweep(Trial trial, Scorecard card) {
    Series series = trial.timeline().series("checkout");
    String row = "%10s %11s %9s %9s %12s %13s";
    card.heading("Wait against load");
    card.note(
        row.formatted(
            "offered/s", "finished %", "p50 ms", "p99 ms", "CPU-us each", "driver cores"));
    double best = 0;
    for (int i = 0; i < steps.size(); i++) {
      Span step = steps.get(i);
      card.note(
          row.formatted(
              Scorecard.number(series.offeredRate(step)),
              Scorecard.number(series.finishedPercent(step)),
              Scorecard.number(series.waitMillis(step, 50)),
              Scorecard.number(series.waitMillis(step, 99)),
              Scorecard.number(1e6 * trial.usage().nodeCores(step) / series.finishedRate(step)),
              Scorecard.number(trial.usage().driverCores(step))));
      best = series.waitMillis(step, 99) <= P99_MILLIS ? scaled(sweep.get(i)) : best;
    }
    if (scaled(sweep.getFirst()) == 500) {
      card.atMost("wait at 500 a second, p50", series.waitMillis(steps.getFirst(), 50), "ms", 8);
      card.atMost("wait at 500 a second, p99", series.waitMillis(steps.getFirst(), 99), "ms", 25);
    }
    card.atLeast(
        "highest rate with p99 within 100 ms",
        best,
        "/s",
        scaled(javaClient ? REQUIRED_RATE_WITH_JAVA_CLIENT : REQUIRED_RATE));
  }

  @Override
  List<String> plotted() {
    return List.of("checkout");
  }

  @Override
  Plot plot(Trial trial, Span whole) {
    if (steps.isEmpty()) {
      return super.plot(trial, whole);
    }
    Series series = trial.timeline().series("checkout");
    double[] rates = sweep.stream().limit(steps.size()).mapToDouble(this::scaled).toArray();
    return new Plot("skald bench checkout --sweep", "checkouts offered a second", rates)
        .panel("wait beyond the provider, ms", true)
        .line("p50", i -> series.waitMillis(steps.get(i), 50))
        .line("p99", i -> series.waitMillis(steps.get(i), 99))
        .panel("finished a second", false)
        .line("checkouts", i -> series.finishedRate(steps.get(i)));
  }
}
