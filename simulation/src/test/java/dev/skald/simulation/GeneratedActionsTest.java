package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Audits a provider's ledger over generated actions, while answers are lost, leaders fail and
 * deploys rewrite the actions. Add {@code -Dactions.seeds=300} to search further.
 */
class GeneratedActionsTest {
  private static final int PURCHASES = 60;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("actions.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void actionsThatKeepTheRulesAllEndRight(long seed) {
    assertThat(purchasesEnded(seed, false)).isEqualTo(PURCHASES);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyOthersEndRightOrAreListedAsStalled(long seed) {
    assertThat(purchasesEnded(seed, true)).isStrictlyBetween(0L, (long) PURCHASES);
  }

  private static long purchasesEnded(long seed, boolean careless) {
    Random random = new Random(seed);
    Cluster cluster =
        new Cluster(
            new GeneratedShop(seed, careless, random).app(),
            new Layout(3, 1, 2, Settings.DEFAULT),
            seed,
            null);
    EffectLedger ledger = new EffectLedger(random);
    ledger.serve(cluster);
    Client client = new Client(cluster);
    for (int number = 0; number < PURCHASES; number++) {
      cluster.time().runUntil(cluster::healthy, 60_000);
      client.askOk(GeneratedShop.start(number));
      cluster.time().runFor(random.nextInt(60));
      if (number % 6 == 5) {
        Node node = cluster.node(random.nextInt(3));
        if (random.nextBoolean()) {
          node.losePower();
          node.install(new GeneratedShop(random.nextInt(), careless, random).app());
          node.start();
        } else {
          node.pause();
          cluster.time().runFor(random.nextInt(4000));
          node.resume();
        }
      }
    }
    ledger.mishapEvery = 0;
    cluster.time().runFor(40_000);

    return IntStream.range(0, PURCHASES)
        .filter(number -> GeneratedShop.audit(client, ledger, number))
        .count();
  }
}
