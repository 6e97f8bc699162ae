package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.SchedulesTest.Meter;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node with a slow clock restarts with a right one, while another node is dead. */
class MendedClockTest {
  private final Cluster cluster =
      new Cluster(
          App.named("meters").object("meter", new Meter(0, Instant.EPOCH)),
          new Layout(3, 1, 1, Settings.DEFAULT),
          1,
          null);

  @ParameterizedTest
  @CsvSource({"0, 5", "1, 5", "1, 20"})
  void everyOccurrenceFires(int slowIndex, int downSeconds) {
    Node slow = cluster.node(slowIndex);
    cluster.time().runUntil(cluster::healthy, 60_000);
    byte[] every = Json.write(new Meter.Every(Duration.ofSeconds(1), Duration.ZERO));
    assertThat(cluster.ask(slow, Request.invoke("meter", "m", "every", every, "k")).status())
        .isEqualTo(200);
    long start = cluster.time().trueMillis();
    slow.setClockError(-60_000);
    cluster.time().runFor(5000);
    cluster.node(2).crash();
    cluster.time().runFor(30_000);

    slow.crash();
    slow.setClockError(0);
    cluster.time().runFor(1000L * downSeconds);
    slow.start();

    cluster.time().runFor(start + 70_500 - cluster.time().trueMillis());
    byte[] meter = cluster.ask(slow, Request.read("meter", "m")).body();
    assertThat(Json.tree(meter).at("/state/ticks").asInt()).isEqualTo(70);
  }
}
