package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.SpreadLoad;
import dev.skald.simulation.load.WritesInTurn;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A backup among many hosts, one of them starved. {@code -Dskald.hosts=600} gives the full size.
 */
class StarvedBackupTest {
  private static final int HOSTS = Integer.getInteger("skald.hosts", 24);
  private static final int SHARDS = 3 * HOSTS;
  private static final int CHECKOUTS_A_SECOND = 5 * HOSTS;

  private final World world =
      World.start(new Layout(HOSTS, 1, SHARDS, Settings.DEFAULT), 1, 0, null);
  private final Cluster cluster = world.cluster();
  private final RandomGenerator random = cluster.newRandom();

  @Test
  void itSucceedsAtTheFirstAttempt() throws IOException {
    SpreadLoad shop = new SpreadLoad(world.client(), world.time(), random, SHARDS);
    drive(shop);
    starve(cluster.node(HOSTS / 2));
    List<WritesInTurn> writers =
        Stream.generate(() -> new WritesInTurn(world.client(), 16)).limit(20).toList();
    world.time().runFor(1000);

    Snapshot backup = new Snapshot.Taker(cluster).take();

    assertThat(backup.disagreement()).isEmpty();
    Cluster restored = new Cluster(cluster.app(), cluster.layout(), 1, null, backup);
    restored.time().runUntil(restored::healthy, 60_000);
    Client client = new Client(restored);
    assertThat(writers.stream().mapToInt(writer -> writer.auditIn(client)).sum()).isPositive();
  }

  private void drive(SpreadLoad shop) {
    shop.act();
    world.time().afterMicros(random.nextLong(2_000_000 / CHECKOUTS_A_SECOND), () -> drive(shop));
  }

  /** It runs just often enough to go on leading. */
  private void starve(Node node) {
    node.pause();
    world.time().afterMillis(140, node::resume);
    world.time().afterMillis(150, () -> starve(node));
  }
}
