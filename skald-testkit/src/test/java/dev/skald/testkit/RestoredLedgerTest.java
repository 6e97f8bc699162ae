package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.SecondLook;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Audits a provider's ledger over generated work, through deploys, splits and three restores from
 * backups of any age. An operator follows the manual, and tells the truth about each listed call.
 * Add {@code -Dledger.seeds=300} to search further.
 */
class RestoredLedgerTest {
  private final List<Request> orders = new ArrayList<>();
  private final List<String> expected = new ArrayList<>();
  private Random random;
  private Errands.Provider provider;
  private Cluster cluster;
  private int version = 1;
  private int resolved;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("ledger.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyEffectIsAppliedOnce(long seed) throws IOException {
    random = new Random(seed);
    provider = new Errands.Provider(new Random(seed), () -> cluster.time().trueMillis());
    start(null);
    for (int restore = 0; restore < 3; restore++) {
      trade(seed);
      Snapshot backup = new Snapshot.Taker(cluster).take();
      do { // Sometimes the restored cluster is lost too, and the same backup serves again.
        trade(seed);
        pass(random.nextBoolean() ? 1 : random.nextInt(200));
        start(backup);
        recover();
      } while (random.nextInt(4) == 0);
    }
    provider.failEvery = 0;
    do {
      pass(Errands.LONGEST_WAIT_MINUTES);
    } while (resolve(1) > 0);

    assertThat(provider.ledger).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(provider.misuses).isEmpty();
    assertThat(resolved).as("listed calls").isPositive();
  }

  private void trade(long seed) {
    for (int i = 0; i < 3; i++) {
      String id = seed + "-" + orders.size();
      orders.add(Errands.order(id, expected));
      send(orders.getLast());
      cluster.time().runFor(random.nextInt(30));
    }
    switch (random.nextInt(4)) {
      case 0 -> deploy();
      case 1 -> split();
      default -> {}
    }
    resolve(3);
  }

  /** The new plan has another step in front, and all its calls have other bodies. */
  private void deploy() {
    version++;
    for (Node node : cluster.nodes()) {
      node.losePower();
      node.install(Errands.app(provider, version));
      node.start();
      cluster.time().runUntil(cluster::healthy, 60_000);
    }
  }

  private void split() {
    if (cluster.topology().shards().size() < 3) {
      new Reshaper(cluster).split(cluster.topology().shardOf(0));
      cluster.time().runFor(10_000);
    }
  }

  /**
   * Clients repeat in any order, before the release or after it. Calls are resolved at any time.
   */
  private void recover() {
    List<Request> repeats = new ArrayList<>(orders);
    Collections.shuffle(repeats, random);
    int early = random.nextInt(repeats.size());
    repeats.subList(0, early).forEach(this::send);
    cluster
        .topology()
        .shards()
        .forEach(shard -> send(new Request.ReleaseCalls(shard.id(), true, true)));
    pass(random.nextInt(60));
    resolve(2);
    repeats.subList(early, repeats.size()).forEach(this::send);
    cluster
        .topology()
        .shards()
        .forEach(shard -> send(new Request.EndRecovery(shard.id(), 0, false)));
    resolve(2);
  }

  /** Resolves about one in so many of the calls that wait for it, and says how many are listed. */
  private int resolve(int oneIn) {
    List<JsonNode> listed = new ArrayList<>();
    for (var shard : cluster.topology().shards()) {
      send(new Request.ListStalled(shard.id(), "", 1000)).path("stalled").forEach(listed::add);
    }
    for (JsonNode row : listed) {
      String reason = row.path("reason").asString();
      String entry = row.path("refused").asString("");
      if (entry.matches("reconcile(-call-.+)?")) {
        Address owner = new Address(row.path("type").asString(), row.path("key").asString());
        send(new Request.Dismiss(owner, entry)); // The ledger is audited as it is.
      }
      if ((reason.contains("another key") || reason.contains("forget its key"))
          && random.nextInt(oneIn) == 0) {
        String effect =
            (reason.startsWith("undo of") ? Errands.UNDO : "") + row.at("/body/effect").asString();
        Object finding =
            provider.ledger.contains(effect)
                ? Map.of("applied", true, "result", "ok")
                : Map.of("applied", false, "repeat", true);
        Request request =
            Request.resolve(
                row.path("type").asString(),
                row.path("key").asString(),
                row.path("call").asString(),
                Json.write(finding));
        resolved +=
            SecondLook.resolve(sent -> cluster.ask(cluster.node(0), sent), request).status() == 200
                ? 1
                : 0;
      }
    }
    return listed.size();
  }

  private JsonNode send(Request request) {
    var answer = cluster.ask(cluster.node(0), request);
    assertThat(answer.status()).as("%s", Json.tree(answer.body())).isBetween(200, 202);
    return Json.tree(answer.body());
  }

  private void pass(int minutes) {
    new Pace(cluster).advance(Duration.ofMinutes(minutes));
  }

  private void start(@Nullable Snapshot backup) {
    long now = backup == null ? 0 : cluster.time().trueMillis();
    Layout layout = new Layout(3, 1, 1, Settings.DEFAULT);
    cluster = new Cluster(Errands.app(provider, version), layout, random.nextLong(), null, backup);
    cluster.time().skip(Math.max(0, now - cluster.time().trueMillis()));
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
  }
}
