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
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A firing looks for an earlier occurrence of its object only if there may be one. */
class MassSchedulesTest {
  private static final int BELLS = 2000;

  record Bell(String heard) {
    /** Has other bells ring at that time. */
    @Exposed
    record Spread(long at) implements Event<Bell> {
      @Override
      public Bell apply(Bell bell, Turn<Bell> turn) {
        for (int i = 0; i < BELLS; i++) {
          turn.send(new Wind("ring", at), "bell-" + i);
        }
        return bell;
      }
    }

    @Exposed
    record Wind(String sound, long at) implements Event<Bell> {
      @Override
      public Bell apply(Bell bell, Turn<Bell> turn) {
        turn.schedule(
            sound, Instant.ofEpochMilli(at), sound.equals("ring") ? new Ring() : new Toll());
        return bell;
      }
    }

    @Exposed
    record Swing() implements Event<Bell> {
      @Override
      public Bell apply(Bell bell, Turn<Bell> turn) {
        turn.schedule("swing", Recurrence.every(Duration.ofSeconds(1)), new Ring());
        return bell;
      }
    }

    record Ring() implements Event<Bell> {
      @Override
      public Bell apply(Bell bell, Turn<Bell> turn) {
        return new Bell(bell.heard + "ring ");
      }
    }

    /** Has a chain of bells each store 4 KB at that time. */
    @Exposed
    record Peal(long at, int next) implements Event<Bell> {
      @Override
      public Bell apply(Bell bell, Turn<Bell> turn) {
        if (next < BELLS) {
          turn.schedule("peal", Instant.ofEpochMilli(at), new Boom());
          turn.send(new Peal(at, next + 1), "bell-" + next);
        }
        return bell;
      }
    }

    record Boom() implements Event<Bell> {
      @Override
      public Bell apply(Bell bell, Turn<Bell> turn) {
        return new Bell("boom".repeat(1000));
      }
    }

    record Toll() implements Event<Bell> {
      @Override
      public Bell apply(Bell bell, Turn<Bell> turn) {
        return new Bell(bell.heard + "toll ");
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("bells").object("bell", new Bell("")),
          new Layout(3, 1, 1, new Settings(Duration.ofHours(24), 1 << 20, 8192)),
          1,
          null);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewLeaderFiresABurstWithFewScans(boolean besideOneThatIsPutOff) {
    long due = in(60_000);
    call("spread", new Bell.Spread(due));
    if (besideOneThatIsPutOff) {
      tolls(Request.Pause.Verb.PAUSE);
      call("wind", new Bell.Wind("toll", in(1000)));
    }
    runTo(due - 5000);
    restart();
    long before = scans();
    runTo(due + 5000);

    assertThat(fired()).isEqualTo(BELLS);
    assertThat(scans() - before).isLessThan(BELLS / 10);
  }

  @Test
  void aNewLeaderKnowsWhatTheLastPutOff() {
    long due = in(90_000);
    tolls(Request.Pause.Verb.PAUSE);
    call("wind", new Bell.Wind("toll", in(1000)));
    call("wind", new Bell.Wind("ring", due));
    runTo(due - 30_000);

    restart();
    runTo(due - 1500);
    restart();
    runTo(due + 5000);
    tolls(Request.Pause.Verb.RESUME);
    runTo(due + 60_000);

    assertThat(heard()).isEqualTo("toll ring ");
  }

  @Test
  void anIntervalCatchesUpWithFewScans() {
    cluster.time().runUntil(() -> cluster.node(0).writesNewestFormat(), 60_000);
    runTo(in(1000));
    call("swing", new Bell.Swing());
    stopUntil(in(1_000_000));
    long scansBefore = scans();
    runTo(in(60_000));

    assertThat(fired()).isGreaterThan(1000);
    assertThat(scans() - scansBefore).isLessThan(fired() / 4);
  }

  @Test
  void anObjectThatHadOneScheduleKeepsTheOrderOfTwo() {
    call("swing", new Bell.Swing());
    stopUntil(in(5000));
    runTo(in(5000));
    tolls(Request.Pause.Verb.PAUSE);
    call("wind", new Bell.Wind("toll", in(100)));
    runTo(in(1000));
    String before = heard();
    runTo(in(20_000));

    assertThat(heard()).startsWith("ring ring").isEqualTo(before);
  }

  @Test
  void aBacklogIsNoLoadToSplitShardsFor() {
    long due = in(10_000);
    call("spread", new Bell.Spread(due));
    runTo(due - 1000);
    stopUntil(due + 10_000);
    long most = 0;
    for (int i = 0; i < 100; i++) {
      cluster.time().runFor(100);
      for (Node node : cluster.nodes()) {
        for (var led : node.host().leaderships().values()) {
          most = Math.max(most, led.load());
        }
      }
    }

    assertThat(fired()).isEqualTo(BELLS);
    assertThat(most).isZero();
  }

  @Test
  void aBurstLeavesRoomForCallsWhileCheckpointsLag() {
    long due = in(60_000);
    call("peal", new Bell.Peal(due, 0));
    runTo(due - 1000);
    cluster.nodes().forEach(node -> node.disk().setCheckpointsWait(true));
    runTo(due + 3000);

    call("wind", new Bell.Wind("toll", due + 600_000));

    assertThat(fired()).isBetween(1L, BELLS / 2L);
    cluster.nodes().forEach(node -> node.disk().setCheckpointsWait(false));
    runTo(in(5000));
    assertThat(fired()).isEqualTo(BELLS);
  }

  private String heard() {
    return Json.tree(ask(Request.read("bell", "own")).body()).at("/state/heard").asString();
  }

  private void stopUntil(long time) {
    cluster.nodes().forEach(Node::losePower);
    runTo(time);
    cluster.nodes().forEach(Node::start);
  }

  private long fired() {
    return cluster.leaders().values().stream()
        .mapToLong(shard -> shard.counters().get("schedulesFired"))
        .sum();
  }

  private long scans() {
    return cluster.nodes().stream().mapToLong(node -> node.disk().scans()).sum();
  }

  private long in(long millis) {
    cluster.time().runUntil(cluster::healthy, 60_000);
    return cluster.time().trueMillis() + millis;
  }

  private void runTo(long time) {
    cluster.time().runFor(Math.max(0, time - cluster.time().trueMillis()));
  }

  private void restart() {
    cluster.nodes().forEach(Node::losePower);
    cluster.nodes().forEach(Node::start);
  }

  private void tolls(Request.Pause.Verb verb) {
    assertThat(ask(new Request.Pause(0, verb, "bell", "toll")).status()).isEqualTo(200);
  }

  private void call(String handler, Event<Bell> event) {
    assertThat(ask(Request.invoke("bell", "own", handler, Json.write(event), "")).status())
        .isEqualTo(200);
  }

  private Response ask(Request request) {
    cluster.time().runUntil(cluster::healthy, 60_000);
    return cluster.ask(cluster.node(0), request);
  }
}
