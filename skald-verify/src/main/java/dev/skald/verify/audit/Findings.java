package dev.skald.verify.audit;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** How often each promise was put to the test, and the evidence where it was broken. */
public final class Findings {
  private static final int EXAMPLES = 8;

  private final long[] checks = new long[Promise.values().length];
  private final long[] breaks = new long[checks.length];
  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);

  /** Counts one check, and keeps the evidence unless it {@code holds}. */
  public void check(Promise promise, boolean holds, Supplier<String> evidence) {
    checks[promise.ordinal()]++;
    if (!holds && breaks[promise.ordinal()]++ < EXAMPLES) {
      examples.computeIfAbsent(promise, unused -> new ArrayList<>()).add(evidence.get());
    }
  }

  public void broke(Promise promise, String evidence) {
    check(promise, false, () -> evidence);
  }

  /** The first few pieces of evidence against each broken promise. */
  public Map<Promise, List<String>> broken() {
    return Collections.unmodifiableMap(examples);
  }

  public long checks(Promise promise) {
    return checks[promise.ordinal()];
  }

  /** Leaves out the promises that the run didn't put to the test. */
  public void print(PrintStream out) {
    for (Promise promise : Promise.values()) {
      long broken = breaks[promise.ordinal()];
      if (broken > 0) {
        out.printf(
            "  BROKEN  %s (%,d of %,d checks)%n", promise.wording(), broken, checks(promise));
        examples.getOrDefault(promise, List.of()).forEach(e -> out.println("            " + e));
      } else if (checks(promise) > 0) {
        out.printf("  held    %-58s %,11d checks%n", promise.wording(), checks(promise));
      }
    }
  }
}
