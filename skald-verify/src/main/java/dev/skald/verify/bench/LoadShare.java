package dev.skald.verify.bench;

import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.trial.Trial;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The steady load of a scenario whose targets hold at a share of the cluster's capacity. */
final class LoadShare {
  private static final double WARM_UP_RATE = 4000;
  private static final int WINDOW_SECONDS = 5;

  @Option(
      names = "--load",
      paramLabel = "SHARE",
      description = "The load, as a share of the capacity that it measures flat out.")
  private @Nullable Double share;

  @Option(names = "--rate", description = "Checkouts a second, in place of --load.")
  private @Nullable Double rate;

  boolean isValid() {
    return (share == null || (share > 0 && share <= 1 && rate == null))
        && (rate == null || rate > 0);
  }

  boolean isGiven() {
    return share != null || rate != null;
  }

  /** Warms the nodes up, and gives the rate to offer them. No load is left running. */
  double find(Scenario scenario, Trial trial, Checkouts mix, double usualShare) {
    scenario.warmUp(trial, rate != null ? rate : scenario.scaled(WARM_UP_RATE), mix);
    trial.drain();
    if (rate != null) {
      return rate;
    }
    // The first spell finishes compiling, without which the capacity would be understated.
    scenario.measureCapacity(trial, mix);
    double capacity = scenario.measureCapacity(trial, mix);
    double found = Math.ceil(capacity * (share != null ? share : usualShare));
    scenario.afterAudit(
        card -> {
          card.figure("capacity", Math.rint(capacity), "/s");
          card.figure("load", found, "/s");
        });
    return found;
  }

  /** Shows where in the span the slow checkouts were. */
  static void noteWindows(Scorecard card, Series load, Span span) {
    int step = Math.max(WINDOW_SECONDS, Math.ceilDiv(span.seconds(), 20));
    card.note(
        span.each()
            .filter(at -> (at - span.from()) % step == 0)
            .mapToObj(at -> new Span(at, Math.min(span.to(), at + step)))
            .map(window -> Scorecard.number(Math.rint(load.finishedWaitMillis(window, 99))))
            .collect(Collectors.joining(" ", "p99 of each " + step + " s: ", "")));
  }
}
