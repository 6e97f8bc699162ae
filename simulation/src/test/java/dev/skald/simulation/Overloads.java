package dev.skald.simulation;

import dev.skald.simulation.Shop.Period;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes a simulated cluster from half its capacity to twice it, and back. The tests run a few small
 * cases. Its {@code main} takes any number, each as {@code NODES,SLOWNESS,ROUND_TRIP_MICROS,SEED}.
 */
final class Overloads {
  /** Somewhat more checkouts a second than a node of the usual speed can take. */
  private static final double NODE_RATE = 6000;

  /** The capacity is one node's, scaled to the usual speed. Waits are in milliseconds. */
  record Outcome(
      long capacity,
      long calmP99,
      long floodPercent,
      long floodP99,
      long laterP99,
      List<String> faults) {}

  private Overloads() {}

  static Outcome run(int nodes, double slowness, int roundTripMicros, long seed) {
    double scale = nodes / slowness;
    Shop shop = new Shop(nodes, slowness, roundTripMicros, seed);
    shop.cluster.network().allowOvertaking();
    Shop.Stream checkouts = shop.checkouts();
    checkouts.flatOut((int) (NODE_RATE * scale * (0.15 + roundTripMicros * 20e-6)));
    shop.run(1.5);
    double capacity = checkouts.finishedPerSecond(shop.run(1.5));
    checkouts.rate(capacity / 2);
    shop.run(1.5);
    Period calm = shop.run(1.5);
    shop.run(1);
    checkouts.rate(2 * capacity);
    shop.run(2.5);
    Period flood = shop.run(2);
    checkouts.rate(capacity / 2);
    shop.run(2);
    Period later = shop.run(1.5);
    checkouts.rate(0);
    shop.run(2);

    List<String> faults = new ArrayList<>();
    long floodPercent = Math.round(100 * checkouts.finishedPerSecond(flood) / capacity);
    if (checkouts.refusedShare(calm) + checkouts.refusedShare(later) > 0) {
      faults.add("it refused work below its capacity");
    }
    // Here a refusal costs a sixth of a checkout, so the most that could finish is about 80%.
    if (floodPercent < 70) {
      faults.add("it finished too little in the flood");
    }
    if (!checkouts.visits.stream().allMatch(v -> v.finished() || v.refused())) {
      faults.add("it did not finish all that it accepted");
    }
    if (checkouts.p99OfAccepted(flood) > 2 * checkouts.p99(calm) + 1000) {
      faults.add("what it accepted in the flood waited too long");
    }
    if (checkouts.p99(later) > 1.5 * checkouts.p99(calm)) {
      faults.add("it had not recovered after two seconds");
    }
    return new Outcome(
        Math.round(capacity / scale),
        checkouts.p99(calm),
        floodPercent,
        checkouts.p99OfAccepted(flood),
        checkouts.p99(later),
        faults);
  }

  public static void main(String[] cases) {
    for (String each : cases) {
      String[] is = each.split(",", -1);
      Outcome outcome =
          run(
              Integer.parseInt(is[0]),
              Double.parseDouble(is[1]),
              Integer.parseInt(is[2]),
              Long.parseLong(is[3]));
      System.out.println(each + ": " + outcome);
    }
  }
}
