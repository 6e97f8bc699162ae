package dev.skald.testkit.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import dev.skald.core.frame.Frames;
import dev.skald.core.log.LogLimits;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes start with their logs but not their stores, or the other way round. */
class MissingStoresTest {
  record Counter(int count) {
    @Exposed
    record Add(String padding) implements Event<Counter> {
      @Override
      public Counter apply(Counter counter, Turn<Counter> turn) {
        return new Counter(counter.count + 1);
      }
    }
  }

  private final Cluster cluster = clusterOf(1);

  private List<SimStorage.Image> whole;
  private int added;

  @BeforeEach
  void writeAndStop() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    add(300, "x".repeat(1000)); // The logs are trimmed behind the checkpoints.
    cluster.time().runFor(5000);
    add(3, "");
    cluster.nodes().forEach(Node::crash);
    whole = cluster.nodes().stream().map(node -> node.disk().copy()).toList();
  }

  @Test
  void noWriteIsLostOnceTheStoresAreBack() {
    List<byte[]> stores = cluster.nodes().stream().map(node -> Exports.of(node.disk(), 0)).toList();
    cluster.nodes().forEach(MissingStoresTest::loseStore);
    cluster.nodes().forEach(Node::start);

    for (Node node : cluster.nodes().reversed()) {
      cluster.time().runFor(10_000);
      node.crash();
      node.disk().putStore(0, stores.get(node.index()));
      node.start();
    }

    assertAllIsThere();
  }

  @Test
  void norIfTheyGoInTurnFasterThanTheyAreRebuilt() {
    cluster.nodes().forEach(Node::start);
    assertAllIsThere();
    Network.Trap snapshots = holdSnapshots();
    List<byte[]> stores = cluster.nodes().stream().map(this::restartWithoutStore).toList();
    assertThat(cluster.status(cluster.node(2)).toString()).contains("waiting for a sound replica");

    snapshots.open();
    putBack(stores);
    assertAllIsThere();
  }

  @Test
  void norIfTheLastToGoLackedTheLastWrite() {
    cluster.nodes().forEach(Node::start);
    assertAllIsThere();
    int leader = cluster.leaders().get(0).leader();
    Node lagging = cluster.node((leader + 2) % 3);
    Runnable mend = cluster.network().isolate(List.of(lagging.index()));
    Request add = Request.invoke("counter", "c", "add", Json.write(new Counter.Add("")), "");
    assertThat(cluster.ask(cluster.node(leader), add).status()).isEqualTo(200);
    Network.Trap snapshots = holdSnapshots();
    mend.run();
    byte[][] stores = new byte[3][];
    for (int turn = leader; turn < leader + 3; turn++) {
      stores[turn % 3] = restartWithoutStore(cluster.node(turn % 3));
    }

    snapshots.open();
    putBack(List.of(stores));
    cluster.time().runUntil(cluster::healthy, 60_000);
    assertThat(count()).isEqualTo(304);
  }

  @Test
  void norIfTheLogsGoWhileOnlyOneReplicaHasCheckpointed() {
    // As on a young shard, whose stores have their folders but no rows.
    cluster.nodes().forEach(MissingStoresTest::loseLog);
    loseStore(cluster.node(1));
    loseStore(cluster.node(2));

    assertWaitsUntilTheDisksAreWhole();
  }

  @Test
  void norIfEveryLogIsOlderThanItsStore() {
    List<SimStorage.Image> old = whole;
    cluster.nodes().forEach(Node::start);
    assertAllIsThere();
    add(100, "x".repeat(1000));
    add(3, "");
    cluster.nodes().forEach(Node::crash);
    whole = cluster.nodes().stream().map(node -> node.disk().copy()).toList();
    for (Node node : cluster.nodes()) {
      byte[] store = Exports.of(node.disk(), 0);
      node.disk().restore(old.get(node.index()));
      node.disk().putStore(0, store);
    }

    assertWaitsUntilTheDisksAreWhole();
  }

  @Test
  void norIfEveryLogHasLostItsEnd() throws IOException {
    for (Node node : cluster.nodes()) {
      MemoryDisk log = node.disk().logDisk();
      List<String> segments = log.list().stream().filter(name -> name.endsWith(".log")).toList();
      for (String name : segments.subList(segments.size() - 4, segments.size() - 1)) {
        log.delete(name);
      }
    }

    assertWaitsUntilTheDisksAreWhole();
  }

  @ParameterizedTest
  @CsvSource({"store,empty,1", "store,empty,5", "store,old,5", "log,empty,1"})
  void norIfTheOtherCopyOfTheLastWritesWasOnABadDisk(String lost, String disk, int writes) {
    List<SimStorage.Image> old = whole;
    cluster.nodes().forEach(Node::start);
    assertAllIsThere();
    int leader = cluster.leaders().get(0).leader();
    Node first = cluster.node(leader);
    Node second = cluster.node((leader + 1) % 3);
    cluster.node((leader + 2) % 3).crash();
    Request add = Request.invoke("counter", "c", "add", Json.write(new Counter.Add("")), "");
    for (int i = 0; i < writes; i++, added++) {
      assertThat(cluster.ask(first, add).status()).isEqualTo(200);
    }
    first.crash();
    second.crash();
    SimStorage.Image before = first.disk().copy();
    byte[] store = Exports.of(first.disk(), 0);
    if (lost.equals("store")) {
      loseStore(first);
    } else {
      loseLog(first);
    }
    if (disk.equals("empty")) {
      second.disk().wipe();
    } else {
      second.disk().restore(old.get(second.index()));
    }

    cluster.nodes().forEach(Node::start);
    cluster.time().runFor(20_000);
    assertThat(cluster.leaders()).isEmpty();
    assertThat(cluster.status(first).toString()).contains("its " + lost + " is missing");

    first.crash();
    if (lost.equals("store")) {
      first.disk().putStore(0, store);
    } else {
      first.disk().restore(before);
    }
    first.start();
    assertAllIsThere();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfTheEmptyDiskHasAMapOfSplitShards(boolean keepsMap) {
    cluster.nodes().forEach(Node::start);
    assertAllIsThere();
    new Reshaper(cluster).split(cluster.topology().shardOf(0));
    cluster.time().runFor(20_000);
    assertThat(cluster.leaders()).hasSize(2);
    cluster.node(2).crash();
    add(1, "");
    Node first = cluster.node(0);
    Node second = cluster.node(1);
    first.crash();
    second.crash();
    SimStorage.Image before = first.disk().copy();
    loseLog(first);
    byte[] map = requireNonNull(second.disk().map());
    second.disk().wipe();
    if (keepsMap) {
      second.disk().putMap(map);
    }

    cluster.nodes().forEach(Node::start);
    for (int start = 0; start < 3; start++) {
      cluster.time().runFor(20_000);
      assertThat(cluster.leaders()).isEmpty();
      second.crash();
      second.start();
    }

    first.crash();
    first.disk().restore(before);
    first.start();
    assertAllIsThere();
  }

  @Test
  void aLostStoreHealsBesideAnEmptyDiskIfTheThirdHasAllItsLog() {
    cluster.nodes().forEach(Node::start);
    assertAllIsThere();
    int leader = cluster.leaders().get(0).leader();
    Node first = cluster.node((leader + 1) % 3);
    Node second = cluster.node((leader + 2) % 3);
    first.crash();
    second.crash();
    loseStore(first);
    second.disk().wipe();

    first.start();
    second.start();
    assertAllIsThere();
  }

  private void assertWaitsUntilTheDisksAreWhole() {
    for (int start = 0; start < 2; start++) {
      cluster.nodes().forEach(Node::start);
      cluster.time().runFor(5000);
      assertThat(cluster.leaders()).isEmpty();
      assertThat(cluster.status(cluster.node(0)).toString()).contains("its log is missing");
      cluster.nodes().forEach(node -> node.disk().eraseLog()); // This writes to the new log.
      cluster.time().runFor(5000);
      cluster.nodes().forEach(Node::crash);
    }

    cluster.nodes().forEach(node -> node.disk().restore(whole.get(node.index())));
    cluster.nodes().forEach(Node::start);
    assertAllIsThere();
  }

  @Test
  void aLogThatIsKeptDoesNotKeepThoseOfOtherShards() {
    Cluster two = clusterOf(2);
    int lost = shardOf(two, "c");
    String other =
        IntStream.range(0, 100)
            .mapToObj(n -> "c" + n)
            .filter(id -> shardOf(two, id) != lost)
            .findFirst()
            .orElseThrow();
    two.time().runUntil(two::healthy, 60_000);
    add(two, "c", 300, "x".repeat(1000));
    two.time().runFor(5000);
    add(two, "c", 3, "");
    two.nodes().forEach(Node::crash);
    two.nodes().forEach(node -> node.disk().putStore(lost, new StoreContents().encode()));
    two.nodes().forEach(Node::start);
    two.time().runFor(5000);
    int before = two.node(0).disk().logFiles();

    add(two, other, 2000, "x".repeat(1000));
    two.time().runFor(5000);
    assertThat(two.status(two.node(0)).toString()).contains("its store is missing");
    assertThat(two.node(0).disk().logFiles()).isLessThan(5 * before);
  }

  @Test
  void storesThatAreDamagedEverywhereAtOnceLeaveTheLogsAlone() {
    List<byte[]> stores = cluster.nodes().stream().map(node -> Exports.of(node.disk(), 0)).toList();
    cluster.nodes().forEach(node -> node.disk().damageStore(0, Table.META.key().toBytes()));
    cluster.nodes().forEach(Node::start);
    cluster.time().runFor(10_000);
    assertThat(cluster.nodes()).allMatch(node -> node.disk().position(0).index() == 0);

    putBack(stores);
    assertAllIsThere();
  }

  @Test
  void storesWithoutTheirLogsAreNotServedEvenAfterAnotherStart() {
    cluster.nodes().forEach(MissingStoresTest::loseLog);

    assertWaitsUntilTheDisksAreWhole();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneLostStoreHealsByItself(int node) {
    loseStore(cluster.node(node));
    cluster.nodes().forEach(Node::start);
    assertAllIsThere();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneLostLogHealsByItself(int node) {
    loseLog(cluster.node(node));
    cluster.nodes().forEach(Node::start);
    assertAllIsThere();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eitherHealsBesideANodeThatIsLeftOut(boolean log) {
    cluster.nodes().forEach(Node::start);
    assertAllIsThere();
    cluster.node(2).crash();
    cluster.time().runFor(10_000);
    cluster.nodes().forEach(Node::crash);
    if (log) {
      loseLog(cluster.node(1));
    } else {
      loseStore(cluster.node(1));
    }

    cluster.node(0).start();
    cluster.node(1).start();
    cluster.time().runFor(10_000);
    assertThat(count()).isEqualTo(303);
  }

  @Test
  void twoClearedLogsHealAfterBothTheirNodesRestart() {
    cluster.nodes().forEach(Node::start);
    assertAllIsThere();
    int leader = cluster.leaders().get(0).leader();
    Node first = cluster.node((leader + 1) % 3);
    Node second = cluster.node((leader + 2) % 3);
    Network.Trap toFirst = holdSnapshotsTo(first);
    restartWithoutStore(first);
    Runnable mend = cluster.network().isolate(List.of(first.index()));
    cluster.time().runFor(5000); // It is left out.
    Network.Trap toSecond = holdSnapshotsTo(second);
    restartWithoutStore(second);
    mend.run();
    cluster.time().runFor(3000);

    List.of(first, second).forEach(Node::crash);
    toFirst.open();
    toSecond.open();
    List.of(first, second).forEach(Node::start);
    assertAllIsThere();
  }

  @Test
  void twoLostStoresWaitUntilOneOfThoseDisksIsEmptied() {
    loseStore(cluster.node(1));
    loseStore(cluster.node(2));
    cluster.nodes().forEach(Node::start);
    cluster.time().runFor(10_000);
    assertThat(cluster.leaders()).isEmpty();

    cluster.node(2).crash();
    cluster.node(2).disk().wipe();
    cluster.node(2).start();
    cluster.time().runUntil(cluster::healthy, 60_000);
    assertThat(count()).isBetween(300, 303);
  }

  private static Cluster clusterOf(int shards) {
    return new Cluster(
        App.named("counters").object("counter", new Counter(0)),
        new Layout(3, 1, shards, new Settings(Duration.ofHours(1), 4 << 10, 8))
            .with(new LogLimits(1024, 4096, 32 << 10)),
        1,
        null);
  }

  private static int shardOf(Cluster cluster, String id) {
    return cluster.topology().shardOf(new Address("counter", id).hash()).id();
  }

  /** Holds the frames that carry rows. Probes, reports and votes are smaller. */
  private Network.Trap holdSnapshots() {
    return cluster
        .network()
        .trap(frame -> frame.kind() == Frames.Kind.REPLICATION && frame.bytes().length > 100);
  }

  private Network.Trap holdSnapshotsTo(Node node) {
    return cluster
        .network()
        .trap(
            frame ->
                frame.to() == node.index()
                    && frame.kind() == Frames.Kind.REPLICATION
                    && frame.bytes().length > 100);
  }

  /** Gives the store that it had. */
  private byte[] restartWithoutStore(Node node) {
    node.crash();
    byte[] store = Exports.of(node.disk(), 0);
    loseStore(node);
    node.start();
    cluster.time().runFor(500);
    return store;
  }

  private void putBack(List<byte[]> stores) {
    cluster.nodes().forEach(Node::crash);
    cluster.nodes().forEach(node -> node.disk().putStore(0, stores.get(node.index())));
    cluster.nodes().forEach(Node::start);
  }

  private static void loseStore(Node node) {
    node.disk().putStore(0, new StoreContents().encode());
  }

  private static void loseLog(Node node) {
    node.disk().loseLog();
  }

  private void assertAllIsThere() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    assertThat(cluster.healthy()).isTrue();
    assertThat(count()).isEqualTo(added);
  }

  private int count() {
    Response read = cluster.ask(cluster.node(0), Request.read("counter", "c"));
    assertThat(read.status()).isEqualTo(200);
    return Json.tree(read.body()).at("/state/count").asInt();
  }

  private void add(int times, String padding) {
    add(cluster, "c", times, padding);
    added += times;
  }

  private static void add(Cluster cluster, String id, int times, String padding) {
    Request add = Request.invoke("counter", id, "add", Json.write(new Counter.Add(padding)), "");
    for (int i = 0; i < times; i++) {
      assertThat(cluster.ask(cluster.node(0), add).status()).isEqualTo(200);
    }
  }
}
