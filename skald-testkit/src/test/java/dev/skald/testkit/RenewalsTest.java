package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Recurrence;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.usercode.SlowCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A renewal that lands as its schedule falls due is not refused, and drops nothing. */
class RenewalsTest {
  private static final int MILLIS = 50;

  /**
   * @param due the next occurrence, or 0 if there is none
   * @param time the latest that a turn has read
   * @param faults the occurrences that were dropped or fired out of turn, and the renewals that
   *     were dated before an earlier turn
   */
  record Session(long due, long time, int renewals, int firings, int faults) {
    @Exposed
    record Look() implements Event<Session> {
      @Override
      public Session apply(Session session, Turn<Session> turn) {
        long now = turn.now().toEpochMilli();
        return new Session(session.due, now, session.renewals, session.firings, session.faults);
      }
    }

    @Exposed
    record Renew(int millis, boolean recurs) implements Event<Session> {
      @Override
      public Session apply(Session session, Turn<Session> turn) {
        int number = session.renewals + 1;
        if (recurs) {
          turn.schedule("s", Recurrence.every(Duration.ofMillis(millis)), new Fire(number, millis));
        } else {
          turn.schedule("s", turn.now().plusMillis(millis), new Fire(number, 0));
        }
        long now = turn.now().toEpochMilli();
        boolean sound = (session.due == 0 || session.due > now) && now >= session.time;
        return new Session(
            now + millis, now, number, session.firings, session.faults + (sound ? 0 : 1));
      }
    }

    record Fire(int renewal, int period) implements Event<Session> {
      @Override
      public Session apply(Session session, Turn<Session> turn) {
        boolean sound = renewal == session.renewals && turn.dueAt().toEpochMilli() == session.due;
        return new Session(
            period == 0 ? 0 : session.due + period,
            session.time,
            session.renewals,
            session.firings + 1,
            session.faults + (sound ? 0 : 1));
      }
    }

    @Exposed
    record Relay() implements Event<Session> {
      @Override
      public Session apply(Session session, Turn<Session> turn) {
        turn.send(new Renew(MILLIS, false), "s");
        return session;
      }
    }

    record Visit(boolean inUndo) implements Step<Session> {
      @Override
      public Session apply(Session session, Turn<Session> turn) {
        return inUndo ? session : new Renew(MILLIS, false).apply(session, turn);
      }

      @Override
      public Session undo(Session session, Turn<Session> turn) {
        return new Renew(MILLIS, false).apply(session, turn);
      }
    }
  }

  private static final Saga<Boolean, Void> VISIT =
      Saga.of(
          "visit",
          Boolean.class,
          plan -> {
            var visit = plan.step("visit", (undone, done) -> new Session.Visit(undone).to("s"));
            plan.require("stays", (undone, done) -> !undone, "it must be undone");
            return visit;
          });

  private final Cluster cluster =
      new Cluster(
          App.named("sessions").object("session", new Session(0, 0, 0, 0, 0)).saga(VISIT),
          new Layout(3, 1, 1, Settings.DEFAULT),
          1,
          null);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Response> answers = new ArrayList<>();

  @BeforeEach
  void start() {
    assertThat(cluster.time().runUntil(cluster::healthy, 60_000)).isTrue();
    cluster.time().runFor(5000);
  }

  @ParameterizedTest
  @CsvSource({
    "call,200", "batch,200", "event,200", "step,200", "undo,200",
    "call,80000", "batch,80000", "event,80000", "step,80000", "undo,80000"
  })
  void noSenderIsRefusedOrStalled(String sender, int roundTripMicros) {
    cluster.network().setRoundTripMicros(roundTripMicros);
    cluster.node(1).setClockError(7);
    cluster.node(2).setClockError(-7);
    cluster.time().runFor(3000);
    for (int i = 0; i < 300; i++) {
      submit(renewalsBy(sender, i));
      cluster.node(0).submit(List.of(new Request.ListStalled(0, "", 10)), this::assertNoneStalled);
      cluster.time().runFor(MILLIS + random.nextInt(-5, 6));
    }

    Session session = settled();
    assertThat(session.renewals).isEqualTo(answers.size());
    assertThat(session.firings).as("time-outs that were due").isBetween(1, 299);
  }

  @ParameterizedTest
  @CsvSource({"1,200", "7,200", "1,80000"})
  void anIntervalShorterThanARoundTripCanBeSetAgain(int period, int roundTripMicros) {
    cluster.network().setRoundTripMicros(roundTripMicros);
    for (int i = 0; i < 200; i++) {
      submit(List.of(renewal(period, true)));
      cluster.time().runFor(random.nextInt(150));
    }

    assertThat(settled().renewals).isEqualTo(200);
  }

  /** Each renewal is due at once, and so is owed when the next arrives. */
  @ParameterizedTest
  @CsvSource({"call,200", "event,200", "step,200", "undo,200", "call,80000", "undo,80000"})
  void aBusyObjectMayFlushAfterEveryTurn(String sender, int roundTripMicros) {
    cluster.network().setRoundTripMicros(roundTripMicros);
    cluster.time().runFor(3000);
    for (int i = 0; i < 1000; i++) {
      submit(List.of(renewal(0, false)));
      if (i % 10 == 0) {
        submit(renewalsBy(sender, i));
        cluster
            .node(0)
            .submit(List.of(new Request.ListStalled(0, "", 10)), this::assertNoneStalled);
      }
      cluster.time().runFor(1);
    }

    Session session = settled();
    assertThat(session.renewals).isEqualTo(1100);
    assertThat(session.firings).isGreaterThanOrEqualTo(1000);
  }

  @Test
  void thousandsOfRenewalsMayBeHeldAtOnce() {
    cluster.network().setRoundTripMicros(20_000);
    cluster.time().runFor(3000);
    byte[] flush = Json.write(new Session.Renew(0, false));
    for (int batch = 0; batch < 4; batch++) {
      List<Request> calls = new ArrayList<>();
      for (int i = 0; i < 1000; i++) {
        calls.add(Request.invoke("session", batch + "-" + i / 10, "renew", flush, ""));
      }
      submit(calls);
    }
    submit(List.of(renewal(0, false)));

    settled();
    assertThat(answers).hasSize(4001);
  }

  @ParameterizedTest
  @CsvSource({"0,1,200", "1,0,200", "2,0,200", "0,1,-200", "1,0,-200", "2,0,-200"})
  void aRenewalIsNeverDatedBeforeAnEarlierTurn(int wrong, int dead, int error) {
    Node through = cluster.node(wrong);
    cluster.node(dead).crash();
    through.setClockError(error);
    cluster.time().runFor(5000);
    Request look = Request.invoke("session", "s", "look", Json.write(new Session.Look()), "");
    for (int pause = 900; pause < 1300; pause += 20) {
      assertThat(cluster.ask(through, renewal(1000, false)).status()).isEqualTo(200);
      cluster.time().runFor(pause);
      assertThat(cluster.ask(through, look).status()).isEqualTo(200);
    }

    assertThat(state(through).faults).isZero();
  }

  @ParameterizedTest
  @CsvSource({"event", "step", "undo"})
  void noWorkIsListedWhileASlowTimeOutFires(String sender) {
    cluster.nodes().forEach(node -> node.setCosts(new Costs(15_000, 0, 0, 0)));
    for (int i = 0; i < 100; i++) {
      submit(renewalsBy(sender, i));
      cluster.node(0).submit(List.of(new Request.ListStalled(0, "", 10)), this::assertNoneStalled);
      cluster.time().runFor(100 + random.nextInt(100));
    }

    assertThat(settled().renewals).isEqualTo(100);
  }

  /** A node's loops share what they learn of slow code, so the other thread stands for one. */
  @Test
  void aCallKeepsItsOwnOutcomeThoughTheOwedHandlerTurnsSlowAtAnyMoment()
      throws InterruptedException {
    Node leader = cluster.node(cluster.leaders().get(0).leader());
    SlowCode slowCode =
        FieldSupport.extraction().fieldValue("env.slowCode", SlowCode.class, leader.host());
    CodeName fire = new CodeName("session", "fire");
    Address session = new Address("session", "s");
    Thread otherLoop =
        Thread.ofPlatform()
            .start(
                () -> {
                  for (int run = 0; !Thread.interrupted(); run++) {
                    slowCode.ran(fire, session, run % 64 < 3 ? 20_000_000 : 0);
                  }
                });
    try {
      for (int i = 0; i < 300; i++) {
        submit(Collections.nCopies(3, renewal(0, false)));
        cluster.time().runFor(20);
      }
    } finally {
      otherLoop.interrupt();
      otherLoop.join();
    }
    cluster.time().runFor(3000);

    assertThat(answers)
        .filteredOn(answer -> answer.status() == 200)
        .hasSize(state(leader).renewals)
        .isNotEmpty();
  }

  @Test
  void aCallWaitsInLineForATimeOutWhoseHandlerIsSlow() {
    cluster.nodes().forEach(node -> node.setCosts(new Costs(15_000, 0, 0, 0)));
    for (int i = 0; i < 100; i++) {
      submit(List.of(renewal(300, false)));
      cluster.time().runFor(300 + random.nextInt(-50, 100));
    }

    assertThat(settled().firings).isBetween(20, 99);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "0,2", "1,0", "1,2", "2,0", "2,1"})
  void aSlowClockBesideADeadNodeDropsNothing(int slow, int dead) {
    Node through = cluster.node(slow);
    through.setClockError(-10_000);
    cluster.time().runFor(4000);
    assertThat(cluster.ask(through, renewal(1000, true)).status()).isEqualTo(200);
    cluster.node(dead).crash();
    cluster.time().runFor(8500);

    assertThat(cluster.ask(through, renewal(60_000, true)).status()).isEqualTo(200);

    cluster.node(dead).start();
    assertThat(settled().firings).isEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({"0,1,900", "1,0,900", "0,1,10000", "1,0,10000", "2,0,10000"})
  void aFastClockBesideADeadNodeFiresNothingEarly(int fast, int dead, int error) {
    Node through = cluster.node(fast);
    cluster.node(dead).crash();
    cluster.time().runFor(5000);
    long start = cluster.time().trueMillis();
    assertThat(cluster.ask(through, renewal(5000, false)).status()).isEqualTo(200);
    through.setClockError(error);
    cluster.time().runFor(start + 4500 - cluster.time().trueMillis());

    Response answer = cluster.ask(through, renewal(60_000, false));

    Session session = state(through);
    assertThat(session.firings).isZero();
    assertThat(session.faults).isZero();
    if (error < 1000) { // Either clock may be the wrong one, so the time-out may be due.
      assertThat(answer.status()).isEqualTo(429);
      assertThat(new String(answer.body(), UTF_8)).contains("check their clocks");
    } else {
      assertThat(answer.status()).isEqualTo(200);
    }
  }

  private static List<Request> renewalsBy(String sender, int number) {
    return switch (sender) {
      case "call" -> List.of(renewal(MILLIS, false));
      case "batch" -> Collections.nCopies(3, renewal(MILLIS, false));
      case "event" ->
          List.of(Request.invoke("session", "r", "relay", Json.write(new Session.Relay()), ""));
      default ->
          List.of(Request.start("visit", "v" + number, Json.write(sender.equals("undo")), 5000));
    };
  }

  private static Request renewal(int millis, boolean recurs) {
    return Request.invoke(
        "session", "s", "renew", Json.write(new Session.Renew(millis, recurs)), "");
  }

  private void submit(List<Request> requests) {
    cluster.node(0).submit(requests, answers::addAll);
  }

  private void assertNoneStalled(List<Response> page) {
    assertThat(Json.tree(page.getFirst().body()).path("stalled")).isEmpty();
  }

  /** The session, once every call has been answered with 200 and no occurrence has gone astray. */
  private Session settled() {
    cluster.time().runFor(3000);
    assertThat(answers)
        .allSatisfy(
            answer ->
                assertThat(answer.status()).as(new String(answer.body(), UTF_8)).isEqualTo(200));
    Session session = state(cluster.node(0));
    assertThat(session.faults).isZero();
    return session;
  }

  private Session state(Node through) {
    Response read = cluster.ask(through, Request.read("session", "s"));
    return Json.mapper().treeToValue(Json.tree(read.body()).path("state"), Session.class);
  }
}
