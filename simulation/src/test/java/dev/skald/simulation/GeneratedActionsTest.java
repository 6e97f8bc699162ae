package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.SecondLook;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Audits a provider's ledger over generated actions, while answers are lost, leaders fail, shards
 * split and deploys rewrite the actions. Add {@code -Dactions.seeds=300} to search further.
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

  /** The backup catches some calls between their actions, and the old cluster goes on with them. */
  @ParameterizedTest
  @MethodSource("seeds")
  void thoseThatKeepThemAlsoEndRightAfterARestore(long seed) throws IOException {
    Random random = new Random(seed);
    App app = new GeneratedShop(seed, false, random).app();
    EffectLedger ledger = new EffectLedger(random);
    Cluster lost = start(app, ledger, seed, null);
    List<Request> starts = IntStream.range(0, PURCHASES).mapToObj(GeneratedShop::start).toList();
    starts.subList(0, PURCHASES / 2).forEach(new Client(lost)::askOk);
    Snapshot backup = new Snapshot.Taker(lost).take();
    starts.subList(PURCHASES / 2, PURCHASES).forEach(new Client(lost)::askOk);
    lost.time().runFor(random.nextInt(2000));

    Cluster cluster = start(app, ledger, seed + 100, backup);
    cluster.time().skip(Duration.ofMinutes(1).toMillis());
    Client client = new Client(cluster);
    for (int hash = 0; hash < Topology.HASHES; ) {
      hash = client.askOk(new Request.ReleaseCalls(hash, true)).path("end").asInt();
    }
    starts.reversed().forEach(client::askOk);
    // A hand-over is listed, since it may have gone another way. These don't, so all may be sent.
    ledger.mishapEvery = 0;
    for (int round = 0; round < 6; round++) {
      cluster.time().runFor(20_000);
      cluster.topology().shards().forEach(shard -> repeatListedCalls(client, shard.id()));
    }

    assertThat(purchasesEnded(cluster, ledger)).isEqualTo(PURCHASES);
  }

  private static void repeatListedCalls(Client client, int shard) {
    byte[] repeat = Json.write(Map.of("applied", false, "repeat", true));
    for (JsonNode row : client.askOk(new Request.ListStalled(shard, "", 1000)).path("stalled")) {
      if (row.path("reason").asString().contains("under another key")) {
        Request finding =
            Request.resolve(
                row.path("type").asString(),
                row.path("key").asString(),
                row.path("call").asString(),
                repeat);
        assertThat(SecondLook.resolve(client::ask, finding).status()).isEqualTo(200);
      }
    }
  }

  private static Cluster start(App app, EffectLedger ledger, long seed, @Nullable Snapshot backup) {
    Cluster cluster = new Cluster(app, new Layout(3, 1, 2, Settings.DEFAULT), seed, null, backup);
    ledger.serve(cluster);
    cluster.time().runUntil(cluster::healthy, 60_000);
    return cluster;
  }

  private static long purchasesEnded(long seed, boolean careless) {
    Random random = new Random(seed);
    EffectLedger ledger = new EffectLedger(random);
    Cluster cluster = start(new GeneratedShop(seed, careless, random).app(), ledger, seed, null);
    Client client = new Client(cluster);
    for (int number = 0; number < PURCHASES; number++) {
      cluster.time().runUntil(cluster::healthy, 60_000);
      client.askOk(GeneratedShop.start(number));
      cluster.time().runFor(random.nextInt(60));
      if (number % 20 == 8) {
        new Reshaper(cluster).split(cluster.topology().shardOf(random.nextInt(Topology.HASHES)));
      }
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
    long ended = purchasesEnded(cluster, ledger);
    assertThat(cluster.topology().shards()).as("shards after the splits").hasSizeGreaterThan(2);
    return ended;
  }

  /** Lets the provider recover, and audits every purchase. */
  private static long purchasesEnded(Cluster cluster, EffectLedger ledger) {
    ledger.mishapEvery = 0;
    cluster.time().runFor(40_000);
    Client client = new Client(cluster);
    return IntStream.range(0, PURCHASES)
        .filter(number -> GeneratedShop.audit(client, ledger, number))
        .count();
  }
}
