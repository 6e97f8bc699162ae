package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Recurrence;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What handlers see of the time while nodes are down or suspended. */
class TimeInOutagesTest {
  record Meter(int ticks, long readAt) {
    @Exposed
    record Begin() implements Event<Meter> {
      @Override
      public Meter apply(Meter meter, Turn<Meter> turn) {
        turn.schedule("tick", Recurrence.every(Duration.ofSeconds(10)), new Tick());
        return meter;
      }
    }

    @Exposed
    record Tick() implements Event<Meter> {
      @Override
      public Meter apply(Meter meter, Turn<Meter> turn) {
        return new Meter(meter.ticks + 1, turn.now().toEpochMilli());
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("meters").object("meter", new Meter(0, 0)),
          new Layout(3, 1, 1, Settings.DEFAULT),
          1,
          null);
  private final Timeline time = cluster.time();
  private final Node leader;

  TimeInOutagesTest() {
    time.runUntil(cluster::healthy, 60_000);
    time.runFor(5000);
    leader = cluster.node(cluster.leaders().get(0).leader());
  }

  @Test
  void eachOccurrenceThatFallsInAnOutageFires() {
    send("begin", new Meter.Begin());
    time.runFor(15_000);
    cluster.nodes().forEach(Node::crash);
    time.runFor(48_000);
    cluster.nodes().forEach(Node::start);
    time.runFor(12_000);

    assertThat(read("ticks")).isEqualTo(7);
  }

  @Test
  void aTurnShouldHaveTheTrueTimeBesideAStoppedNodeAndAFastClock() {
    cluster.node((leader.index() + 1) % 3).crash();
    cluster.node((leader.index() + 2) % 3).setClockError(800);
    time.runFor(20_000);

    long error = errorOfATurn();
    OpenBug.expect(
        "of two clocks within a second, the later is followed",
        () -> assertThat(error).isBetween(0L, 50L),
        () -> assertThat(error).isBetween(750L, 850L));
  }

  @ParameterizedTest
  @CsvSource({"800, false", "800, true", "30, false", "30, true"})
  void aTurnHasTheTrueTimeJustAfterAShortSuspension(long millis, boolean aPeerIsDown) {
    if (aPeerIsDown) {
      cluster.node((leader.index() + 1) % 3).crash();
      time.runFor(5000);
    }
    leader.suspend(millis);

    long sentAt = time.trueMillis();
    send("tick", new Meter.Tick());
    long answeredAt = time.trueMillis();

    assertThat(read("readAt")).isBetween(Math.max(sentAt, answeredAt - 50), answeredAt + 10);
  }

  private long errorOfATurn() {
    long sentAt = time.trueMillis();
    send("tick", new Meter.Tick());
    return read("readAt") - sentAt;
  }

  private void send(String handler, Event<Meter> event) {
    assertThat(
            cluster
                .ask(leader, Request.invoke("meter", "m", handler, Json.write(event), handler))
                .status())
        .isEqualTo(200);
  }

  private long read(String field) {
    return Json.tree(cluster.ask(leader, Request.read("meter", "m")).body())
        .path("state")
        .path(field)
        .asLong();
  }
}
