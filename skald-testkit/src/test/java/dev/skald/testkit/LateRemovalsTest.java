package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Index;
import dev.skald.api.Saga;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica tells its store of deleted data that it holds, so that no node reports it erased. */
class LateRemovalsTest {
  private static final Saga<String, String> VISA =
      Saga.of(
          "visa",
          String.class,
          plan -> plan.awaitSignal("stamp", String.class, Duration.ofHours(1)));
  private static final App VISAS = App.named("visas").saga(VISA);
  private static final App INDEXED = VISAS.index(Index.of(VISA, "byInput").by("input"));
  private static final Settings SETTINGS =
      new Settings(
          Duration.ofDays(1), 16 << 20, 8192, Duration.ofMinutes(4), 8 << 20, 100, 1L << 32);
  private static final List<String> IDS = List.of("ann", "bob", "cat", "dan", "eve", "fay");

  private final List<Long> reported = new ArrayList<>();
  private Cluster cluster;

  @Test
  void anIndexEntryCountsFromItsOwnersDeletion() {
    startAndEndSagas(INDEXED, 3);

    assertThatLateMessagesAreDated();
  }

  @Test
  void aSplitsCopyCountsFromItsPurge() {
    startAndEndSagas(VISAS, 1);
    for (int split = 0; split < 2; split++) {
      new Reshaper(cluster).split(cluster.topology().shardOf(0));
      cluster.time().runFor(10_000);
    }

    assertThatLateMessagesAreDated();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aReplicaThatIsCutOffMayHaveMissedAnyDeletionSince(int node) {
    startAndEndSagas(VISAS, 1);
    cluster.time().runFor(60_000);
    long cut = cluster.time().trueMillis();
    Runnable mend = cluster.network().isolate(List.of(node));

    assertThat(reportsAfter(30_000, node))
        .isNotEmpty()
        .allMatch(at -> at <= cut && at > cut - 3000);
    mend.run();
    assertThat(reportsAfter(10_000, node)).isEmpty();
  }

  @Test
  void theRecordsOfEndedWorkCountUntilALeaderReplacesThem() {
    startAndEndSagas(INDEXED, 3);
    long purged = purge();
    cluster.time().runFor(2500);
    cluster.node(1).crash();
    cluster.node(2).crash();

    assertThat(reportsAfter(30_000, 0)).anyMatch(at -> at <= purged);
    cluster.node(1).start();
    cluster.node(2).start();
    assertThat(reportsAfter(20_000, 0)).isEmpty();
  }

  @Test
  void theyKeepTheirTimeThroughARestart() {
    startAndEndSagas(INDEXED, 1);
    long ended = cluster.time().trueMillis();
    for (int i = 0; i < 3; i++) { // No leader lasts until its image is due.
      cluster.time().runFor(2000);
      Node leader = cluster.node(cluster.leaders().get(0).leader());
      leader.crash();
      leader.start();
      cluster.time().runUntil(cluster::healthy, 60_000);
      ask(Request.start("visa", "later" + i, Json.write("plain"), 0));
    }
    cluster.nodes().forEach(Node::crash);
    cluster.node(0).start();

    assertThat(reportsAfter(1000, 0)).anyMatch(at -> at <= ended).doesNotContain(0L);
  }

  @Test
  void aReplicaThatIsCutOffForLongMayHaveMissedADeletionOfAnyAge() {
    startAndEndSagas(INDEXED, 3);
    cluster.time().runFor(10_000);
    Network.Trap parcels = cluster.network().trap(frame -> frame.kind() == Frames.Kind.PARCEL);
    long purged = purge();
    cluster.time().runFor(30_000);
    Runnable mend = cluster.network().isolate(List.of(0));
    parcels.open();

    assertThat(reportsAfter(SETTINGS.eraseWithin().toMillis() / 4, 0)).anyMatch(at -> at <= purged);
    mend.run();
    assertThat(reportsAfter(20_000, 0)).isEmpty();
  }

  private void assertThatLateMessagesAreDated() {
    cluster.time().runFor(10_000);
    Network.Trap parcels = cluster.network().trap(frame -> frame.kind() == Frames.Kind.PARCEL);
    long purged = purge();
    assertThat(reportsAfter(30_000, 0)).noneMatch(at -> at <= purged);

    parcels.open();
    cluster.time().runFor(10_000);

    assertThat(reported).anyMatch(at -> at <= purged).allMatch(at -> at > purged - 1000);
    assertThat(reportsAfter(10_000, 0)).isEmpty();
  }

  private void startAndEndSagas(App app, int shards) {
    cluster = new Cluster(app, new Layout(3, 1, shards, SETTINGS), 1, null);
    cluster.skipReplayChecks(); // Their records hold no data, and need no image.
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(10_000);
    for (String id : IDS) {
      ask(Request.start("visa", id, Json.write("secret"), 0));
      ask(Request.signal("visa", id, "stamp", Json.write("ok")));
    }
  }

  private long purge() {
    IDS.forEach(id -> ask(new Request.Purge(new Address("visa", id), "")));
    return cluster.time().trueMillis();
  }

  private void ask(Request request) {
    assertThat(cluster.ask(cluster.node(0), request).code().succeeded()).isTrue();
  }

  private List<Long> reportsAfter(long millis, int node) {
    cluster.time().runFor(millis);
    reported.clear();
    cluster.node(node).disk().watchLateRemovals(reported::add);
    cluster.time().runFor(1000);
    return reported;
  }
}
