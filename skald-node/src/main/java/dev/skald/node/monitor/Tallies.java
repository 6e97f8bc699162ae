package dev.skald.node.monitor;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.Stream;

/**
 * What the console shows of sagas and services, as totals or as rates. Whatever is zero is left
 * out, since heartbeats carry these.
 *
 * @param timings by kind, name and outcome, as in {@code "attempt payments failed"}: the sum of the
 *     milliseconds, and then the count in each of {@link BusinessMeters}' buckets
 * @param refusedStarts one count for each reason
 */
public record Tallies(Map<String, double[]> timings, Map<String, double[]> refusedStarts) {
  static final Tallies NONE = new Tallies(Map.of(), Map.of());

  Tallies combine(Tallies other, DoubleBinaryOperator how) {
    return new Tallies(
        combine(timings, other.timings, how), combine(refusedStarts, other.refusedStarts, how));
  }

  private static Map<String, double[]> combine(
      Map<String, double[]> one, Map<String, double[]> other, DoubleBinaryOperator how) {
    Map<String, double[]> combined = new TreeMap<>();
    for (String name : Stream.concat(one.keySet().stream(), other.keySet().stream()).toList()) {
      double[] a = one.getOrDefault(name, new double[0]);
      double[] b = other.getOrDefault(name, new double[0]);
      double[] cells = new double[Math.max(a.length, b.length)];
      Arrays.setAll(
          cells, i -> how.applyAsDouble(i < a.length ? a[i] : 0, i < b.length ? b[i] : 0));
      put(combined, name, cells);
    }
    return combined;
  }

  /** Adds the cells without the zeros at their end, unless that leaves none. */
  static void put(Map<String, double[]> tallies, String name, double... cells) {
    int length = cells.length;
    while (length > 0 && cells[length - 1] == 0) {
      length--;
    }
    if (length > 0) {
      tallies.put(name, Arrays.copyOf(cells, length));
    }
  }
}
