package dev.skald.verify.figures;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** One kind of operation, second by second. Waits belong to the second of the intended send. */
public final class Series {
  private final List<Second> seconds = new ArrayList<>();

  private static final class Second {
    final Histogram waits = new Histogram(2);
    long offered;
    long missed;
    long refused;
    long finishedHere;
  }

  private Second at(long micros) {
    int index = (int) (micros / 1_000_000);
    while (seconds.size() <= index) {
      seconds.add(new Second());
    }
    return seconds.get(index);
  }

  private Stream<Second> within(Span span) {
    return span.each().filter(i -> i >= 0 && i < seconds.size()).mapToObj(seconds::get);
  }

  /** Counts operations, of which some didn't finish. The refused are among the missed. */
  void offered(long intended, int count, int missed, int refused) {
    Second second = at(intended);
    second.offered += count;
    second.missed += missed;
    second.refused += refused;
  }

  void finished(long intended, long ended, long waitMicros, int count) {
    at(intended).waits.recordValueWithCount(Math.max(0, waitMicros), count);
    at(ended).finishedHere += count;
  }

  public double offeredRate(Span span) {
    return offeredCount(span) / (double) span.seconds();
  }

  public long refusedCount(Span span) {
    return within(span).mapToLong(s -> s.refused).sum();
  }

  /** From the first second to the last in which anything happened. */
  public Span span() {
    return new Span(0, seconds.size());
  }

  public long offeredCount(Span span) {
    return within(span).mapToLong(s -> s.offered).sum();
  }

  /** Counts those that finished within the span, whenever they were sent. */
  public double finishedRate(Span span) {
    return within(span).mapToLong(s -> s.finishedHere).sum() / (double) span.seconds();
  }

  /** Those sent within the span that were accepted, but didn't finish. */
  public long droppedCount(Span span) {
    return within(span).mapToLong(s -> s.missed - s.refused).sum();
  }

  /** Of those sent within the span. */
  public double finishedPercent(Span span) {
    double offered = offeredCount(span);
    return 100 - 100 * within(span).mapToLong(s -> s.missed).sum() / offered;
  }

  /** A miss counts as an endless wait, so this is infinite if too many missed. NaN if none ran. */
  public double waitMillis(Span span, double percentile) {
    double amongFinished = 100 * percentile / finishedPercent(span);
    return amongFinished > 100 ? Double.POSITIVE_INFINITY : finishedWaitMillis(span, amongFinished);
  }

  /** Among those that finished. */
  public double finishedWaitMillis(Span span, double percentile) {
    Histogram all = new Histogram(2);
    within(span).forEach(second -> all.add(second.waits));
    return all.getTotalCount() == 0 ? Double.NaN : all.getValueAtPercentile(percentile) / 1000.0;
  }
}
