package dev.skald.simulation;

import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.model.wire.Bytes;
import dev.skald.testkit.cluster.Fault;
import dev.skald.testkit.cluster.Layout;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * What one seed does. Each seed leaves out some loads and faults at random, because a bug that
 * needs two of them to meet is rarely hit when all are mixed.
 *
 * @param callLimit as for {@link World#start}
 * @param throwChance that a handler throws a few times
 * @param hangChance that a handler hangs a few times
 * @param providerTrouble the share of requests that the provider mistreats
 */
record Recipe(
    Layout layout,
    Set<Fault> faults,
    long faultGapMillis,
    long millis,
    int operations,
    int callLimit,
    double throwChance,
    double hangChance,
    double providerTrouble) {

  private static final int ROUTED_EVERY = 6;

  /** One seed in this many has five copies of each shard, from the start or for a time. */
  private static final int FIVE_EVERY = 7;

  static Recipe of(long seed) {
    RandomGenerator random = new SplittableRandom(Bytes.mix(seed));
    int routers = routers(seed);
    // Among fewer, all hosts replicate together, and only routers' own clients' frames are routed.
    int drawn = routers >= 0 ? Math.max(nodes(random), seed % 4 == 0 ? 3 : 6) : nodes(random);
    boolean five = drawn > 1 && random.nextInt(FIVE_EVERY) == 0;
    int nodes = five ? Math.max(drawn, random.nextInt(5, 8)) : drawn;
    int shards = nodes <= 5 ? random.nextInt(1, nodes + 2) : random.nextInt(nodes / 3, nodes + 1);
    Settings settings =
        new Settings(
            Duration.ofHours(random.nextBoolean() ? 2 : 24),
            1 << random.nextInt(11, 18),
            2 << random.nextInt(6));
    Set<Fault> faults = EnumSet.noneOf(Fault.class);
    double share = random.nextDouble(0.15, 0.8);
    for (Fault fault : Fault.values()) {
      if (fault != Fault.SLOW_TRIO
          && (fault.concernsRouters() ? routers >= 0 : random.nextDouble() < share)) {
        faults.add(fault);
      }
    }
    // The last release has no groups of five.
    boolean grows = five && (seed % Run.ROLL_EVERY == 0 || random.nextInt(4) == 0);
    boolean reshaping = random.nextInt(5) < 2 || routers == 0 || grows;
    if (grows) {
      faults.add(Fault.RESIZE);
    } else if (five) {
      faults.add(Fault.FORGOTTEN_ACKNOWLEDGEMENT);
    } else {
      faults.removeAll(Set.of(Fault.RESIZE, Fault.FORGOTTEN_ACKNOWLEDGEMENT));
    }
    faults.removeIf(fault -> fault.reshapes() && !reshaping);
    if (reshaping) {
      faults.add(Fault.MOVE);
    }
    if (random.nextInt(4) == 0) {
      faults.add(Fault.SPLIT);
    }
    // At most half of the nodes may rest.
    if (reshaping && nodes >= 6) {
      faults.add(Fault.SLOW_TRIO);
    }
    Growth growth =
        new Growth(
            reshaping ? random.nextInt(3) : 0,
            Duration.ofSeconds(reshaping ? 4 : 300),
            Duration.ofSeconds(4));
    int scale = random.nextInt(100) == 0 ? 5 : 1;
    return new Recipe(
        new Layout(nodes, random.nextInt(1, 4), shards, settings, random.nextInt(3) == 0)
            .with(growth, reshaping ? random.nextInt(4) : 0)
            .withRouters(Math.max(0, routers))
            .withCopies(five && !grows ? 5 : 3),
        faults,
        random.nextLong(300, 3600) / Math.max(3, nodes / 2),
        random.nextLong(2000, 9000) * scale * (reshaping ? 2 : 1),
        random.nextInt(20, 150) * scale,
        random.nextInt(4) == 0 ? random.nextInt(2, 20) : 0,
        random.nextBoolean() ? 0 : random.nextDouble(0.15),
        random.nextInt(8) > 0 ? 0 : random.nextDouble(0.02),
        random.nextBoolean() ? 0 : random.nextDouble(0.5));
  }

  /** How many routers it begins with, or -1 if it will never have any. */
  private static int routers(long seed) {
    RandomGenerator random = new SplittableRandom(Bytes.mix(~seed));
    // The last release had no routers.
    return random.nextInt(ROUTED_EVERY) == 0 && !Run.rollsRelease(seed) ? random.nextInt(5) : -1;
  }

  private static int nodes(RandomGenerator random) {
    int roll = random.nextInt(1000);
    if (roll < 50) {
      return 1;
    }
    if (roll < 830) {
      return 3;
    }
    return roll < 970
        ? random.nextInt(4, 6)
        : roll < 995 ? random.nextInt(6, 13) : random.nextInt(13, 51);
  }
}
