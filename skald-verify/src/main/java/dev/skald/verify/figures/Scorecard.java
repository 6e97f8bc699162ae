package dev.skald.verify.figures;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Figures beside their targets. A figure that couldn't be measured misses its target. */
public final class Scorecard {
  private final List<String> lines = new ArrayList<>();
  private boolean missed;

  public void heading(String text) {
    lines.add("");
    lines.add(text);
  }

  public void note(String text) {
    lines.add("  " + text);
  }

  public void figure(String name, double value, String unit) {
    add(name, value, unit, "");
  }

  public void atMost(String name, double value, String unit, double limit) {
    judge(name, value, unit, "at most " + number(limit), value <= limit);
  }

  public void atLeast(String name, double value, String unit, double floor) {
    judge(name, value, unit, "at least " + number(floor), value >= floor);
  }

  private void judge(String name, double value, String unit, String target, boolean met) {
    missed |= !met;
    add(name, value, unit, (met ? "met     " : "MISSED  ") + target);
  }

  private void add(String name, double value, String unit, String verdict) {
    lines.add("  %-50s %10s %-5s %s".formatted(name, number(value), unit, verdict).stripTrailing());
  }

  public boolean missed() {
    return missed;
  }

  public void print(PrintStream out) {
    lines.forEach(out::println);
  }

  /** About three significant digits, or all of a whole number's. */
  public static String number(double value) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "unmeasured" : "never";
    }
    int decimals = value == Math.rint(value) || value >= 100 ? 0 : value >= 10 ? 1 : 2;
    return String.format(Locale.ROOT, "%,." + decimals + "f", value);
  }
}
