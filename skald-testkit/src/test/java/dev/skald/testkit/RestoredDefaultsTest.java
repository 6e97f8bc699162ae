package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Added;
import dev.skald.api.App;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.host.RestoreCheck;
import dev.skald.core.port.Settings;
import dev.skald.model.catalog.Catalog;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Snapshot;
import dev.skald.testkit.storage.Exports;
import dev.skald.testkit.storage.SimStorage;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore's code must give stored values' added fields what the backup's code gave them. */
class RestoredDefaultsTest {
  record First(long balance) {}

  record Limited(long balance, @Added("100") long limit) {}

  record Raised(long balance, @Added("500") long limit) {}

  record Rated(long balance, @Added("100") long limit, @Added("3") long rate) {}

  @Test
  void aChangedValueIsRefused() throws IOException {
    assertThat(obstaclesTo(new Raised(0, 0))).singleElement().asString().contains("limit");
  }

  @Test
  void theSameValueIsTaken() throws IOException {
    assertThat(obstaclesTo(new Limited(0, 0))).isEmpty();
    assertThat(obstaclesTo(new Rated(0, 0, 0))).isEmpty();
  }

  private static App bank(Record account) {
    return App.named("bank").object("account", account);
  }

  private static List<String> obstaclesTo(Record account) throws IOException {
    Cluster old = new Cluster(bank(new First(0)), new Layout(1, 1, 1, Settings.DEFAULT), 1, null);
    Node node = old.node(0);
    settle(old);
    node.crash();
    node.install(bank(new Limited(0, 0)));
    node.start();
    settle(old);
    var unused = new Snapshot.Taker(old).take(); // It brings the store up to date.
    ShardSpec shard = old.topology().shardOf(0);
    node.crash();
    SimStorage disk = node.disk();

    RestoreCheck check = new RestoreCheck(new Catalog(bank(account)).manifest());
    check.add(shard, disk.putStore(shard.id(), Exports.of(disk, shard.id())));
    return check.obstacles();
  }

  private static void settle(Cluster cluster) {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
  }
}
