package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Pace;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A suspended machine's clocks stand still, and only its peers can show that. */
class SuspendedStartTest {
  record Tally(int count) {
    @Exposed
    record Add() implements Event<Tally> {
      @Override
      public Tally apply(Tally tally, Turn<Tally> turn) {
        return new Tally(tally.count + 1);
      }
    }
  }

  private static final Saga<Integer, Integer> ORDER =
      Saga.of(
          "order",
          Integer.class,
          plan -> plan.awaitSignal("paid", Integer.class, Duration.ofMinutes(1)));

  private static final Request START = Request.start("order", "o", Json.write(1), 0);

  private static final long HOUR = 3_600_000;
  private static final Duration RETENTION = Duration.ofMinutes(30);

  private final Cluster cluster =
      new Cluster(
          App.named("shop").saga(ORDER).object("tally", new Tally(0)),
          new Layout(3, 1, 1, new Settings(RETENTION, 4 << 10, 8)),
          1,
          null);
  private Node leader;
  private Node follower;
  private Node third;

  @BeforeEach
  void begin() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
    leader = cluster.node(cluster.leaders().get(0).leader());
    third = cluster.node((leader.index() + 1) % 3);
    follower = cluster.node((leader.index() + 2) % 3);
  }

  /** A leader that is deaf for long steps down before it has learnt anything. */
  @ParameterizedTest
  @CsvSource({"5000, 20", "5000, 3000", "0, 20", "0, 3000"})
  void aSagaThatStartsBeforeAnyPeerIsHeardHasItsWholeTime(long peerDeadMillis, long deafMillis) {
    third.crash();
    cluster.time().runFor(peerDeadMillis);
    Network.Trap loss = cluster.network().trap(frame -> frame.to() != frame.from());
    leader.suspend(HOUR);

    assertThatItsMisdatedStartIsWithdrawn(loss, deafMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {20, 3000})
  void evenIfAFollowerGetsItsEntry(long deafMillis) {
    third.crash();
    Network.Trap loss = deafenLeader();
    leader.suspend(HOUR);

    assertThatItsMisdatedStartIsWithdrawn(loss, deafMillis);
  }

  @Test
  void orItsFollowersCantReachEachOther() {
    cluster.network().cut(List.of(follower.index()), List.of(third.index()));
    cluster.network().cut(List.of(third.index()), List.of(follower.index()));
    Network.Trap loss = deafenLeader();
    leader.suspend(HOUR);

    assertThatASagaHasItsWholeTime(loss, 20);
  }

  @Test
  void orTheyBothRestartMeanwhile() {
    List.of(follower, third).forEach(Node::crash);
    List.of(follower, third).forEach(Node::start);
    Network.Trap loss = deafenLeader();
    leader.suspend(HOUR);

    assertThatASagaHasItsWholeTime(loss, 20);
  }

  @Test
  void orItsClockIsSetBeforeItHearsAPeer() {
    third.crash();
    Network.Trap loss = deafenLeader();
    leader.suspend(HOUR);
    cluster.time().afterMillis(10, () -> leader.setClockError(0));

    assertThatASagaHasItsWholeTime(loss, 20);
  }

  @ParameterizedTest
  @ValueSource(longs = {2 * HOUR, -2 * HOUR})
  void orItsClockWasWrongAlready(long error) {
    leader.setClockError(error);
    cluster.time().runFor(5000);
    third.crash();
    Network.Trap loss = deafenLeader();
    leader.suspend(HOUR);

    assertThatASagaHasItsWholeTime(loss, 20);
  }

  @Test
  void orItWasFastAndIsSetBeforeItHearsAPeer() {
    leader.setClockError(2 * HOUR);
    cluster.time().runFor(5000);
    third.crash();
    Network.Trap loss = deafenLeader();
    leader.suspend(HOUR);
    cluster.time().afterMillis(10, () -> leader.setClockError(2 * HOUR));

    assertThatASagaHasItsWholeTime(loss, 20);
  }

  @Test
  void orItRestartsBeforeItHearsTheOnlyPeerThatWasLeft() {
    third.crash();
    cluster.time().runFor(5000);
    Network.Trap loss = deafenLeader();
    leader.suspend(HOUR);
    leader.submit(List.of(START), answers -> {});
    cluster.time().runFor(20);
    leader.crash();
    leader.setClockError(0);
    leader.start();
    loss.open();
    cluster.time().runFor(59_000);

    assertThat(status()).isEqualTo("running");
  }

  /** The entry can then no longer be withdrawn, so it commits with its old date. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orItsProcessAlsoRestartsBeforeTheNextElection(boolean hearsAPeerFirst) {
    third.crash();
    Network.Trap loss = deafenLeader();
    leader.suspend(HOUR);
    leader.submit(List.of(START), answers -> {});
    cluster.time().runFor(20);
    if (hearsAPeerFirst) {
      follower.crash(); // It will wait for the third node, so there is no election.
      follower.start();
      loss.open();
      cluster.time().runFor(5000);
    }
    leader.crash();
    leader.setClockError(0);
    loss.open();
    List.of(leader, third).forEach(Node::start);
    cluster.time().runFor(20_000);

    assertThat(status()).isEqualTo("running");
    cluster.time().runFor(45_000);
    assertThat(status()).isEqualTo("compensated");
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR / 10, HOUR})
  void aKeyHasItsWholeRetentionThenToo(long suspendedMillis) {
    Request add = Request.invoke("tally", "t", "add", Json.write(new Tally.Add()), "key");
    third.crash();
    Network.Trap loss = deafenLeader();
    leader.suspend(suspendedMillis);
    leader.submit(List.of(add), answers -> {});
    cluster.time().runFor(20);
    leader.crash();
    leader.setClockError(0);
    loss.open();
    List.of(leader, third).forEach(Node::start);
    cluster.time().runFor(20_000);
    assertThat(tally()).isEqualTo(1);

    new Pace(cluster).advance(RETENTION.minusMinutes(1));
    cluster.ask(leader, add);
    assertThat(tally()).isEqualTo(1);

    new Pace(cluster).advance(Duration.ofMinutes(2));
    cluster.time().runFor(5000);
    cluster.ask(leader, add);
    assertThat(tally()).isEqualTo(2);
  }

  /** Followers take such an entry, and their answers show the suspension. */
  @Test
  void aShortSuspensionTakesNothingOffAWait() {
    leader.suspend(400);
    long sentAt = cluster.time().trueMillis();
    cluster.ask(leader, START);
    cluster.time().runFor(10_000);
    leader.setClockError(0);
    cluster.time().runFor(sentAt + 59_950 - cluster.time().trueMillis());

    assertThat(status()).isEqualTo("running");
    cluster.time().runFor(1000);
    assertThat(status()).isEqualTo("compensated");
  }

  @Test
  void theDeathOfAnIdleLeaderLengthensNoWait() {
    cluster.ask(leader, START);
    cluster.time().runFor(40_000);
    cluster.nodes().forEach(Node::crash);
    cluster.nodes().forEach(Node::start);
    cluster.time().runFor(21_000);

    assertThat(status()).isEqualTo("compensated");
  }

  private String status() {
    return Json.tree(cluster.ask(leader, START).body()).path("status").asString();
  }

  private int tally() {
    byte[] read = cluster.ask(leader, Request.read("tally", "t")).body();
    return Json.tree(read).path("state").path("count").asInt();
  }

  private Network.Trap deafenLeader() {
    return cluster
        .network()
        .trap(frame -> frame.to() == leader.index() && frame.from() != frame.to());
  }

  /** A gap would give the saga its time too, but would leave it the old date. */
  private void assertThatItsMisdatedStartIsWithdrawn(Network.Trap loss, long deafMillis) {
    long sentAt = cluster.time().trueMillis();
    assertThatASagaHasItsWholeTime(loss, deafMillis);

    byte[] journal = cluster.ask(leader, Request.journal("order", "o", "", 100)).body();
    assertThat(Json.tree(journal).path("entries").values())
        .isNotEmpty()
        .allMatch(entry -> entry.path("time").asLong() > sentAt - 1000);
  }

  private void assertThatASagaHasItsWholeTime(Network.Trap loss, long deafMillis) {
    leader.submit(List.of(START), answers -> {});
    cluster.time().runFor(deafMillis);
    loss.open();
    cluster.time().runFor(3000);
    leader.setClockError(0); // Nothing falls due while the slow clock is one of two.
    cluster.time().runFor(20_000);

    assertThat(status()).isEqualTo("running");
  }
}
