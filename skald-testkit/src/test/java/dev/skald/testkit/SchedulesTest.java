package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Recurrence;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;

/** Every occurrence of a recurring schedule fires once, however late. */
class SchedulesTest {
  record Meter(int ticks, Instant failsUntil) {
    @Exposed
    record Every(Duration period, Duration failing) implements Event<Meter> {
      @Override
      public Meter apply(Meter meter, Turn<Meter> turn) {
        turn.schedule("tick", Recurrence.every(period), new Tick());
        return new Meter(0, turn.now().plus(failing));
      }
    }

    @Exposed
    record Cron(String expression) implements Event<Meter> {
      @Override
      public Meter apply(Meter meter, Turn<Meter> turn) {
        turn.schedule("tick", Recurrence.cron(expression, ZoneOffset.UTC), new Tick());
        return meter;
      }
    }

    @Exposed
    record Burst(Instant at) implements Event<Meter> {
      @Override
      public Meter apply(Meter meter, Turn<Meter> turn) {
        for (int i = 0; i < 100; i++) {
          turn.schedule("tick" + i, at, new Tick());
        }
        return meter;
      }
    }

    record Tick() implements Event<Meter> {
      @Override
      public Meter apply(Meter meter, Turn<Meter> turn) {
        if (turn.now().isBefore(meter.failsUntil)) {
          throw new IllegalStateException("not yet");
        }
        return new Meter(meter.ticks + 1, meter.failsUntil);
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("meters").object("meter", new Meter(0, Instant.EPOCH)),
          new Layout(3, 1, 1, Settings.DEFAULT),
          1,
          null);

  private Response ask(Request request) {
    cluster.time().runUntil(cluster::healthy, 60_000);
    return cluster.ask(cluster.node(0), request);
  }

  private Response send(String handler, Event<Meter> event) {
    return ask(Request.invoke("meter", "m", handler, Json.write(event), ""));
  }

  /** Returns when the schedule was set. */
  private long every(Duration period, Duration failing) {
    assertThat(send("every", new Meter.Every(period, failing)).status()).isEqualTo(200);
    return cluster.time().trueMillis();
  }

  private int ticksAt(long millis) {
    cluster.time().runFor(millis - cluster.time().trueMillis());
    return Json.tree(ask(Request.read("meter", "m")).body()).at("/state/ticks").asInt();
  }

  @Test
  void aPeriodShorterThanAHeartbeatLosesNoOccurrence() {
    long start = every(Duration.ofMillis(10), Duration.ZERO);

    assertThat(ticksAt(start + 10_000)).isBetween(985, 1002);
  }

  @Test
  void occurrencesThatWaitedBehindAFailingOneAllFire() {
    long start = every(Duration.ofSeconds(10), Duration.ofSeconds(45));

    assertThat(ticksAt(start + 44_000)).isZero();
    assertThat(ticksAt(start + 125_000)).isEqualTo(12);
  }

  @Test
  void occurrencesThatWaitedFireWithThoseOfALaterOutage() {
    long start = every(Duration.ofSeconds(10), Duration.ofSeconds(45));
    assertThat(ticksAt(start + 41_000)).isZero();

    cluster.nodes().forEach(Node::losePower);
    cluster.time().runFor(86_400_000);
    cluster.nodes().forEach(Node::start);

    assertThat(ticksAt(start + 86_449_500)).isEqualTo(8644);
  }

  @Test
  void anOutageLosesNoOccurrenceWhileTheHandlerGoesOnFailing() {
    long start = every(Duration.ofSeconds(10), Duration.ofSeconds(86_445));
    assertThat(ticksAt(start + 5_000)).isZero();

    cluster.nodes().forEach(Node::losePower);
    cluster.time().runFor(86_400_000);
    cluster.nodes().forEach(Node::start);
    assertThat(ticksAt(start + 86_430_000)).isZero();
    cluster.nodes().forEach(Node::losePower);
    cluster.nodes().forEach(Node::start);

    assertThat(ticksAt(start + 86_605_000)).isEqualTo(8660);
  }

  @Test
  void occurrencesMissedInAnOutageAllFire() {
    long start = every(Duration.ofSeconds(10), Duration.ZERO);
    assertThat(ticksAt(start + 15_000)).isEqualTo(1);

    cluster.nodes().forEach(Node::losePower);
    cluster.time().runFor(86_400_000);
    cluster.nodes().forEach(Node::start);

    assertThat(ticksAt(start + 86_419_500)).isEqualTo(8641);
    assertThat(ticksAt(start + 86_421_000)).isEqualTo(8642);
  }

  @Test
  void catchingUpHoldsUpNeitherCallsNorOtherSchedules() {
    every(Duration.ofMillis(1), Duration.ZERO);
    cluster.nodes().forEach(node -> node.setCosts(new Costs(500, 0, 0, 0)));
    cluster.time().skip(86_400_000);
    cluster.time().runFor(3000);

    long sentAt = cluster.time().trueMillis();
    byte[] burst = Json.write(new Meter.Burst(Instant.ofEpochMilli(sentAt + 200)));
    assertThat(ask(Request.invoke("meter", "other", "burst", burst, "")).status()).isEqualTo(200);
    assertThat(cluster.time().trueMillis() - sentAt).isLessThan(100);

    assertThat(ticksAt(sentAt + 600)).isBetween(1000, 10_000);
    byte[] other = ask(Request.read("meter", "other")).body();
    assertThat(Json.tree(other).at("/state/ticks").asInt()).isEqualTo(100);
  }

  /** Makes work for ten seconds fall due at that time. */
  private void burstAt(long millis) {
    byte[] burst = Json.write(new Meter.Burst(Instant.ofEpochMilli(millis)));
    for (int i = 0; i < 200; i++) {
      assertThat(ask(Request.invoke("meter", "b" + i, "burst", burst, "")).status()).isEqualTo(200);
    }
    assertThat(cluster.time().trueMillis()).isLessThan(millis);
    cluster.nodes().forEach(node -> node.setCosts(new Costs(500, 0, 0, 0)));
  }

  private Node leader() {
    return cluster.node(cluster.leaders().get(0).leader());
  }

  private void runUntil(long millis) {
    cluster.time().runFor(millis - cluster.time().trueMillis());
  }

  @Test
  void aChangeOfLeaderDuringABacklogLosesNoOccurrence() {
    long start = every(Duration.ofSeconds(1), Duration.ZERO);
    burstAt(start + 10_000);
    runUntil(start + 16_000);

    Node leader = leader();
    leader.crash();
    cluster.nodes().forEach(node -> node.suspect(leader.index()));
    cluster.time().runFor(2000);
    leader.start();

    assertThat(ticksAt(start + 60_500)).isEqualTo(60);
  }

  @Test
  void anOutageDuringABacklogLosesNoOccurrenceThoughTheLeaderChangesAgain() {
    long start = every(Duration.ofSeconds(1), Duration.ZERO);
    burstAt(start + 10_000);
    runUntil(start + 15_500);

    cluster.nodes().forEach(Node::losePower);
    cluster.time().runFor(100_000);
    cluster.nodes().forEach(Node::start);
    cluster.time().runUntil(() -> !cluster.leaders().isEmpty(), 10_000);
    cluster.time().runFor(1000);
    Node leader = leader();
    leader.crash();
    cluster.nodes().forEach(node -> node.suspect(leader.index()));
    cluster.time().runFor(2000);
    leader.start();

    assertThat(ticksAt(start + 160_500)).isEqualTo(160);
  }

  @Test
  void aSlowClockBesideAStoppedNodeLosesNoOccurrence() {
    long start = every(Duration.ofSeconds(1), Duration.ZERO);
    int leader = leader().index();
    Node stopped = cluster.node((leader + 1) % 3);
    cluster.node((leader + 2) % 3).setClockError(-60_000);
    runUntil(start + 5000);

    stopped.crash();
    cluster.time().runFor(20_000);
    stopped.start();

    assertThat(ticksAt(start + 60_500)).isEqualTo(60);
  }

  /** Leaves the leader with one follower, whose clock is slow. Returns the node that is down. */
  private Node leaveASlowFollower(long start) {
    int leader = leader().index();
    Node stopped = cluster.node((leader + 1) % 3);
    cluster.node((leader + 2) % 3).setClockError(-60_000);
    runUntil(start + 5000);
    stopped.crash();
    return stopped;
  }

  @Test
  void norDoesItMakeThemLate() {
    long start = every(Duration.ofSeconds(1), Duration.ZERO);
    leaveASlowFollower(start);
    runUntil(start + 30_500);

    Response meter = cluster.ask(leader(), Request.read("meter", "m"));
    assertThat(meter.status()).isEqualTo(200);
    int ticks = Json.tree(meter.body()).at("/state/ticks").asInt();
    OpenBug.expect(
        "Of two live clocks, only the slower one's time has certainly passed",
        () -> assertThat(ticks).isGreaterThan(25),
        () -> assertThat(ticks).isBetween(3, 7));
  }

  @Test
  void norDoesItLoseAnyIfTheLeaderChangesAsThatNodeReturns() {
    long start = every(Duration.ofSeconds(1), Duration.ZERO);
    Node leader = leader();
    Node stopped = leaveASlowFollower(start);
    cluster.time().runFor(20_000);

    leader.crash();
    leader.start();
    stopped.start();

    assertThat(ticksAt(start + 60_500)).isEqualTo(60);
  }

  @Test
  void occurrencesMissedWhileEveryNodeSleptAllFire() {
    long start = every(Duration.ofSeconds(10), Duration.ZERO);
    assertThat(ticksAt(start + 15_000)).isEqualTo(1);

    cluster.time().skip(86_400_000);

    assertThat(ticksAt(start + 86_419_500)).isEqualTo(8641);
  }

  @Test
  void aCronThatIsSetAgainKeepsItsLateOccurrences() {
    long start = every(Duration.ofDays(1), Duration.ZERO) / 60_000 * 60_000 + 60_000;
    runUntil(start + 1000);
    send("every", new Meter.Every(Duration.ofDays(1), Duration.ofSeconds(200)));
    send("cron", new Meter.Cron("* * * * *"));
    assertThat(ticksAt(start + 190_000)).isZero();

    assertThat(send("cron", new Meter.Cron("* * * * *")).status()).isEqualTo(429);
    runUntil(start + 202_000);
    assertThat(send("cron", new Meter.Cron("* * * * *")).status()).isEqualTo(200);

    assertThat(ticksAt(start + 310_000)).isEqualTo(5);
  }

  @Test
  void aPeriodThatCanNotBeKeptIsRefused() {
    Response answer =
        send("every", new Meter.Every(Duration.ofSeconds(1).dividedBy(7), Duration.ZERO));

    assertThat(answer.status()).isEqualTo(400);
    assertThat(Caller.detail(answer)).contains("whole number of milliseconds");
  }

  @Test
  void aClientIsToldWhatIsWrongWithItsCronExpression() {
    Response wrong = send("cron", new Meter.Cron("61 * * * *"));
    Response never = send("cron", new Meter.Cron("0 0 30 2 *"));

    assertThat(wrong.status()).isEqualTo(400);
    assertThat(Caller.detail(wrong)).contains("minute");
    assertThat(never.status()).isEqualTo(400);
    assertThat(Caller.detail(never)).contains("never occurs");
  }
}
