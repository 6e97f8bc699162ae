package dev.skald.simulation;

import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;

/**
 * Prints what a service and its callers see on bad days, in virtual time, to compare ways of
 * pacing. Its arguments are the number of seeds, and a pattern for the days' names.
 */
final class BadDaysBench {
  private record Day(String name, int nodes, int shards, int rate, Consumer<Market> trouble) {}

  /** {@code lateSeconds} counts those in which over 1% of new sagas took 250 ms more than usual. */
  private record Result(double peak, double undone, double refused, double lateSeconds) {}

  private BadDaysBench() {}

  public static void main(String[] args) {
    int seeds = Integer.parseInt(args[0]);
    System.out.println(
        "day | nodes:shards:rate | peak, mean and worst | undone | refused for good | late s");
    for (Day day : days()) {
      if ((day.name + " " + day.nodes + ":" + day.shards + ":" + day.rate).matches(args[1])) {
        List<Result> all =
            LongStream.rangeClosed(1, seeds).parallel().mapToObj(seed -> run(day, seed)).toList();
        System.out.printf(
            "%s | %d:%d:%d | %.2f %.2f | %.1f | %.1f | %.1f%n",
            day.name,
            day.nodes,
            day.shards,
            day.rate,
            mean(all, Result::peak),
            all.stream().mapToDouble(Result::peak).max().orElseThrow(),
            mean(all, Result::undone),
            mean(all, Result::refused),
            mean(all, Result::lateSeconds));
      }
    }
  }

  private static List<Day> days() {
    List<Day> days = new ArrayList<>();
    for (int[] size : new int[][] {{3, 3, 600}, {3, 6, 300}, {3, 24, 48}, {12, 24, 48}}) {
      for (Day day :
          Arrays.asList(
              day("death", BadDaysBench::death),
              day("power cut", BadDaysBench::powerCut),
              day("service down 6 s", market -> fail(market, 1, 50, 6)),
              day("service down 10 s", market -> fail(market, 1, 50, 10)),
              day("service down 20 s", market -> fail(market, 1, 50, 20)),
              day("service hangs 12 s", market -> fail(market, 0, 15_000, 12)),
              day("service hangs 40 s", market -> fail(market, 0, 15_000, 40)),
              day("brown-out", market -> fail(market, 0.5, 4000, 15)),
              day("mild brown-out", market -> fail(market, 0.3, 3000, 18)),
              day("brown-out and death", BadDaysBench::brownOutAndDeath))) {
        days.add(new Day(day.name, size[0], size[1], size[2], day.trouble));
      }
    }
    return days;
  }

  private static Day day(String name, Consumer<Market> trouble) {
    return new Day(name, 0, 0, 0, trouble);
  }

  private static void death(Market market) {
    market.cluster.node(1).losePower();
    market.run(6);
    market.cluster.node(1).start();
  }

  private static void powerCut(Market market) {
    market.cluster.nodes().forEach(Node::losePower);
    market.run(5);
    market.cluster.nodes().forEach(Node::start);
  }

  private static void fail(Market market, double share, long latencyMillis, int seconds) {
    market.failingShare = share;
    market.latencyMillis = latencyMillis;
    market.run(seconds);
    market.failingShare = 0;
    market.latencyMillis = 50;
  }

  private static void brownOutAndDeath(Market market) {
    fail(market, 0.3, 3000, 6);
    market.cluster.node(1).losePower();
    fail(market, 0.3, 3000, 6);
    market.cluster.node(1).start();
  }

  private static Result run(Day day, long seed) {
    Market market = new Market(seed, day.nodes, day.shards, Duration.ofSeconds(30), 0, 0);
    market.cluster.network().keepOrder();
    market.shelves = true;
    market.rate = day.rate;
    market.run(day.rate < 100 ? 30 : 10);
    long began = market.now();
    day.trouble.accept(market);
    long over = market.run(32);
    return new Result(
        (double) market.peak(began) / day.rate,
        (double) market.missedDeadlines(),
        (double) market.visits.stream().filter(visit -> visit.over && !visit.accepted).count(),
        (double)
            LongStream.range(0, 30)
                .filter(i -> market.p99(over + 1000 * i, over + 1000 * (i + 1)) > 250)
                .count());
  }

  private static double mean(List<Result> all, ToDoubleFunction<Result> of) {
    return all.stream().mapToDouble(of).average().orElseThrow();
  }
}
