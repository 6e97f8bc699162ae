package dev.skald.simulation;

import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Node;
import java.util.random.RandomGenerator;

/** What work costs on the machines of a {@link Site}, and how much time their neighbours take. */
enum Machines {
  /** A write costs its sender about 35 µs, and the network's and the reader's shares count too. */
  SOUND(new Costs(Costs.TYPICAL.turn(), Costs.TYPICAL.request(), 100, Costs.TYPICAL.kilobyte())),

  /** Within a third of these costs, and standing still for a fifth of the time. */
  POOR(new Costs(18, 30, 350, 12)),

  /** Fitted to the 468 hosts and 23 routers of journal/where-the-time-goes.md. */
  MEASURED(new Costs(40, 100, 270, 20, 180, 100));

  /** A router's code is hot, and its packets come in crowds. */
  private static final Costs MEASURED_ROUTER = new Costs(9, 40, 80, 6, 60, 20);

  /** The share of their time that the measured routers lost, in an order that mixes them. */
  private static final double[] ROUTERS_STOLEN = {
    0.05, 0.36, 0.04, 0.10, 0.03, 0.07, 0.21, 0.05, 0.11, 0.03, 0.32, 0.06, 0.04, 0.11, 0.05, 0.41,
    0.03, 0.07, 0.10, 0.05, 0.32, 0.06, 0.11
  };

  /** Those of a typical host. */
  @SuppressWarnings("ImmutableEnumChecker") // It is a record of numbers.
  final Costs costs;

  Machines(Costs costs) {
    this.costs = costs;
  }

  void applyTo(Cluster cluster, Site site) {
    RandomGenerator random = cluster.newRandom();
    for (Node node : cluster.nodes()) {
      switch (this) {
        case SOUND -> node.setCosts(costs);
        case POOR -> {
          node.setCosts(costs.times(random.nextDouble(0.67, 1.33)));
          steal(cluster, node, 0.2, 10_000, random);
        }
        case MEASURED -> {
          int router = node.index() - site.hosts();
          double stolen =
              router >= 0
                  ? ROUTERS_STOLEN[router % ROUTERS_STOLEN.length]
                  : Math.min(0.4, 0.037 * Math.exp(0.85 * random.nextGaussian()));
          node.setCosts(
              router >= 0 ? MEASURED_ROUTER : costs.times(Math.exp(0.2 * random.nextGaussian())));
          steal(cluster, node, stolen, 3000 + 35_000 * stolen, random);
        }
      }
    }
  }

  /** Stops the machine for that share of the time, in spells of that mean length. */
  static void steal(
      Cluster cluster, Node node, double share, double micros, RandomGenerator random) {
    long runs = (long) (random.nextExponential() * micros * (1 - share) / share);
    long stands = (long) (random.nextExponential() * micros);
    cluster.time().afterMicros(runs, node::pause);
    cluster
        .time()
        .afterMicros(
            runs + stands,
            () -> {
              node.resume();
              steal(cluster, node, share, micros, random);
            });
  }
}
