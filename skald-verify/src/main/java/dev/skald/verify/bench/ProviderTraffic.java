package dev.skald.verify.bench;

import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Span;
import dev.skald.verify.trial.Trial;
import java.util.stream.DoubleStream;
import tools.jackson.databind.JsonNode;

/** What the provider has seen so far, by the client's clock, to the nearest second. */
final class ProviderTraffic {
  /** The most that a service with no limit may get in a recovery, over its normal rate. */
  static final double MOST_OVER_NORMAL = 1.5;

  static final double MOST_AFTER_OUTAGE = 2;

  /** The standard mix's undeliverable checkouts are refunded in any case. */
  static final double USUAL_REFUND_PERCENT = 1;

  private final JsonNode summary;
  private final int offset;

  ProviderTraffic(Trial trial) {
    summary = trial.cluster().provider().summary();
    long lead = trial.engine().epochMillis() - summary.path("startMillis").asLong();
    offset = (int) Math.round(lead / 1e3);
  }

  /** One of the totals in its summary. */
  long total(String name) {
    return summary.required(name).asLong();
  }

  /** Refunds as a share of charges. */
  double refundPercentSince(ProviderTraffic before) {
    return 100.0
        * (total("refunds") - before.total("refunds"))
        / (total("charges") - before.total("charges"));
  }

  /** Calls a second. */
  double rate(Span span) {
    return each("callsPerSecond", span).average().orElse(Double.NaN);
  }

  /** The most calls in any one second, wherever it begins. */
  double peak(Span span) {
    return each("peakPerSecond", span).max().orElse(Double.NaN);
  }

  double failedRetries(Span span) {
    return each("failedRetriesPerSecond", span).sum();
  }

  void scoreSurge(Scorecard card, Span span, Span normal) {
    scoreSurge(card, span, normal, MOST_OVER_NORMAL);
  }

  void scoreSurge(Scorecard card, Span span, Span normal, double most) {
    card.atMost("provider's peak over normal", peak(span) / rate(normal), "x", most);
  }

  private DoubleStream each(String series, Span span) {
    return span.each()
        .mapToDouble(second -> summary.required(series).path(second + offset).asDouble(0));
  }
}
