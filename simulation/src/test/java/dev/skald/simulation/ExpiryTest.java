package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.state.Table;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.tidewell.Tidewell;
import dev.skald.tidewell.Wallet;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stores drop what has expired though their shard commits nothing, and never sooner. */
class ExpiryTest {
  private static final long RETENTION_MILLIS = 30_000;

  private final Cluster cluster =
      new Cluster(
          Tidewell.app(Provider.ADDRESS),
          new Layout(3, 1, 1, new Settings(Duration.ofMillis(RETENTION_MILLIS), 1 << 20, 64)),
          1,
          null);

  @BeforeEach
  void storeAKeyAndAJournalEntry() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.ask(cluster.node(0), deposit("first"));
    FinalState.awaitCheckpoints(cluster);
    assertThat(cluster.nodes()).allMatch(node -> expiringRows(node) == 2);
  }

  @Test
  void onAnIdleCluster() {
    cluster.time().runFor(2 * RETENTION_MILLIS);
    assertThat(cluster.nodes()).allMatch(node -> expiringRows(node) == 0);
  }

  @Test
  void whenEveryDiskIsFullAndNobodyLeads() {
    cluster.nodes().forEach(node -> node.disk().setFull(true));
    cluster.node(0).submit(List.of(deposit("second")), answers -> {});
    cluster.time().runFor(2 * RETENTION_MILLIS);
    assertThat(cluster.nodes()).allMatch(node -> expiringRows(node) == 0);
  }

  @Test
  void butNotByOneFastClock() {
    cluster.node(0).setClockError(10 * RETENTION_MILLIS);
    cluster.time().runFor(5000);
    cluster.network().isolate(List.of(0));
    cluster.time().runFor(10_000);
    assertThat(cluster.nodes()).allMatch(node -> expiringRows(node) == 2);
  }

  @Test
  void norBeforeARaisedRetentionHasPassed() {
    cluster.time().runFor(5000);
    for (Node node : cluster.nodes()) {
      node.crash();
      node.configure(new Settings(Duration.ofMillis(3 * RETENTION_MILLIS), 1 << 20, 64));
    }
    cluster.time().runFor(RETENTION_MILLIS);
    cluster.nodes().forEach(Node::start);
    cluster.time().runFor(RETENTION_MILLIS);
    assertThat(balanceAfterRepeat()).isEqualTo(1);

    cluster.time().runFor(RETENTION_MILLIS);
    assertThat(cluster.nodes()).allMatch(node -> expiringRows(node) == 0);
    assertThat(balanceAfterRepeat()).isEqualTo(2);
  }

  @Test
  void norEarlyBecauseTheLeaderMissedARaise() {
    int leader = cluster.leaders().get(0).leader();
    for (Node node : cluster.nodes()) {
      if (node.index() != leader) {
        restart(node, 5 * RETENTION_MILLIS);
      }
    }
    cluster.time().runFor(2 * RETENTION_MILLIS);

    assertThat(balanceAfterRepeat()).isEqualTo(1);
  }

  @Test
  void norOnAReplicaThatMissedARaiseAndMayYetLead() {
    int leader = cluster.leaders().get(0).leader();
    restart(cluster.node((leader + 1) % 3), 5 * RETENTION_MILLIS);
    cluster.time().runFor(2 * RETENTION_MILLIS);
    assertThat(cluster.nodes()).allMatch(ExpiryTest::hasKey);

    restart(cluster.node(leader), RETENTION_MILLIS);
    cluster.node((leader + 1) % 3).crash();
    cluster.time().runFor(5000);
    assertThat(balanceAfterRepeat()).isEqualTo(1);
  }

  @Test
  void norOnANodeThatWasDownDuringARaise() {
    Node absent = cluster.node(2);
    absent.crash();
    raiseWithoutNode2();
    keepDirectoryFromNode2();
    absent.start();
    assertKeepsItsKey(absent);
  }

  @Test
  void norOnANodeThatWasPausedDuringARaise() {
    Node absent = cluster.node(2);
    absent.pause();
    raiseWithoutNode2();
    keepDirectoryFromNode2();
    absent.resume();
    assertKeepsItsKey(absent);
  }

  @Test
  void norOnANodeThatWasCutOffDuringARaise() {
    Runnable heal = cluster.network().isolate(List.of(2));
    raiseWithoutNode2();
    keepDirectoryFromNode2();
    heal.run();
    assertKeepsItsKey(cluster.node(2));
  }

  @Test
  void aCutTakesBackNoExtension() {
    cluster.nodes().forEach(node -> restart(node, 10 * RETENTION_MILLIS));
    cluster.time().runFor(2 * RETENTION_MILLIS);
    cluster.nodes().forEach(node -> restart(node, RETENTION_MILLIS));
    cluster.time().runFor(2 * RETENTION_MILLIS);
    cluster.nodes().forEach(this::assertKeepsItsKey);

    cluster.time().runFor(8 * RETENTION_MILLIS);
    assertThat(cluster.nodes()).allMatch(node -> expiringRows(node) == 0);
  }

  @Test
  void norOnANodeThatMissedARaiseAndFindsNobodyLeading() {
    cluster.node(2).crash();
    raiseWithoutNode2();
    cluster.nodes().forEach(node -> node.disk().setFull(true));
    cluster.node(0).submit(List.of(deposit("second")), answers -> {});
    cluster.time().runFor(5000);
    cluster.node(2).start();
    assertKeepsItsKey(cluster.node(2));

    cluster.nodes().forEach(node -> node.disk().setFull(false));
    cluster.time().runFor(5 * RETENTION_MILLIS);
    assertThat(cluster.nodes()).noneMatch(ExpiryTest::hasKey);
  }

  @Test
  void norWhileARaiseWaitsForALeader() {
    cluster.nodes().forEach(node -> node.disk().setFull(true));
    restart(cluster.node(0), 5 * RETENTION_MILLIS);
    restart(cluster.node(1), 5 * RETENTION_MILLIS);
    cluster.time().runFor(2 * RETENTION_MILLIS);
    assertKeepsItsKey(cluster.node(2));
  }

  /** Returns well after the key would have expired by the old retention. */
  private void raiseWithoutNode2() {
    cluster.time().runFor(5000); // The other two leave it out, and so can restart without it.
    restart(cluster.node(0), 5 * RETENTION_MILLIS);
    restart(cluster.node(1), 5 * RETENTION_MILLIS);
    cluster.time().runFor(2 * RETENTION_MILLIS);
  }

  /** Its peers' clocks then reach it before the raise does. */
  private void keepDirectoryFromNode2() {
    cluster.network().trap(frame -> frame.to() == 2 && frame.kind() == Frames.Kind.HEARTBEAT_REPLY);
  }

  private void assertKeepsItsKey(Node node) {
    cluster.time().runFor(15_000);
    assertThat(hasKey(node)).isTrue();
  }

  private static boolean hasKey(Node node) {
    return node.disk().rows(0).keySet().stream().anyMatch(key -> key[0] == Table.CLIENT_KEY.id());
  }

  @Test
  void aLoweredRetentionAppliesOnceEveryNodeHasIt() {
    cluster.nodes().forEach(node -> restart(node, RETENTION_MILLIS / 3));
    Client client = new Client(cluster);
    client.askOk(deposit("later"));
    cluster.time().runFor(RETENTION_MILLIS / 3 + 1000);
    client.askOk(deposit("later"));

    assertThat(client.state("wallet", "w", Wallet.class).balance()).isEqualTo(3);
  }

  private void restart(Node node, long retentionMillis) {
    node.crash();
    node.configure(retention(retentionMillis));
    node.start();
    cluster.time().runFor(5000);
  }

  private static Settings retention(long millis) {
    return new Settings(Duration.ofMillis(millis), 1 << 20, 64);
  }

  private long balanceAfterRepeat() {
    Client client = new Client(cluster);
    client.askOk(deposit("first"));
    return client.state("wallet", "w", Wallet.class).balance();
  }

  private static Request deposit(String key) {
    return Request.invoke("wallet", "w", "deposit", Json.write(Map.of("amount", 1)), key);
  }

  private static long expiringRows(Node node) {
    return node.disk().rows(0).keySet().stream()
        .filter(key -> key[0] == Table.JOURNAL.id() || key[0] == Table.CLIENT_KEY.id())
        .count();
  }
}
