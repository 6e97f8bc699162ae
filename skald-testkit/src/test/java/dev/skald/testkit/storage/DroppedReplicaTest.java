package dev.skald.testkit.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Order;
import dev.skald.core.port.Settings;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.storage.MissingStoresTest.Counter;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The only shard has moved to node 3, and now leaves it. */
class DroppedReplicaTest {
  private final Cluster cluster =
      new Cluster(
          App.named("counters").object("counter", new Counter(0)),
          new Layout(5, 1, 1, new Settings(Duration.ofHours(1), 4 << 10, 8)),
          1,
          null);
  private final Node left = cluster.node(3);

  @BeforeEach
  void moveThere() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    moveTo(3, () -> shard().isOn(3));
    cluster.time().runFor(10_000);
  }

  @Test
  void itsEntriesGoEvenIfItsStoreWasLostWhileItMoved() {
    left.crash();
    left.disk().loseStore(0);
    moveTo(4, () -> shard().isOn(4));

    left.start();
    cluster.time().runFor(10_000);

    left.crash();
    assertThat(left.disk().start(false).openLog(0, new VirtualLoop().loop).lastIndex()).isZero();
  }

  /** Its map already has the shard elsewhere, so only its log can tell that it was here. */
  @Test
  void orAfterItHadHeardOfTheMove() {
    MemoryDisk log = left.disk().logDisk();
    log.beforeChange =
        () -> {
          left.disk().setFull(true); // For the log alone.
          cluster.time().afterMicros(0, () -> left.disk().setFull(false));
        };
    moveTo(4, () -> shard().isOn(4));
    cluster.time().runFor(10_000);
    left.crash();
    log.beforeChange = () -> {};
    left.disk().loseStore(0);

    left.start();
    cluster.time().runFor(15_000); // It trusts its map 10 s after the directory has answered.

    left.crash();
    assertThat(left.disk().start(false).openLog(0, new VirtualLoop().loop).lastIndex()).isZero();
  }

  @Test
  void itsStoreGoesOnlyOnceItsLogIsDurablyEmpty() {
    MemoryDisk log = left.disk().logDisk();
    log.beforeChange =
        () -> {
          left.disk().setFull(true); // For the log alone.
          cluster.time().afterMicros(0, () -> left.disk().setFull(false));
        };
    moveTo(4, () -> shard().isOn(4));
    cluster.time().runFor(10_000);
    assertThat(cluster.status(left)).isEmpty();
    assertThat(left.disk().position(0).index()).isPositive();

    log.beforeChange = () -> {};
    cluster.time().runFor(3000);
    assertThat(left.disk().position(0).index()).isZero();
  }

  @Test
  void itsStoreGoesFirstIfTheDiskIsTooFullToClearItsLog() {
    MemoryDisk log = left.disk().logDisk();
    log.beforeChange =
        () -> {
          left.disk().setFull(true); // The map can still be saved, as it borrows the reserve.
          cluster.time().afterMicros(0, () -> left.disk().setFull(false));
        };
    moveTo(4, () -> shard().isOn(4));
    cluster.time().runFor(10_000);
    log.beforeChange = () -> {};
    left.disk().setFull(true);
    cluster.time().runFor(5000);

    assertThat(left.disk().position(0).index()).isZero();
  }

  /** Returns as soon as it is {@code done}. */
  private void moveTo(int node, BooleanSupplier done) {
    Order order = new Order(0, shard().epoch(), List.of(0, 1, node));
    for (int orders = 0; orders < 30 && !done.getAsBoolean(); orders++) {
      cluster.node(0).host().carryOut(order);
      cluster.time().runUntil(done, 1000);
    }
    assertThat(done.getAsBoolean()).isTrue();
  }

  private ShardSpec shard() {
    return cluster.topology().shardOf(0);
  }
}
