package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A wait that began in a dead leader's last batch ends neither early nor late. Each test stops the
 * nodes at one moment after another. For a long run, add {@code -Dlast.batch.moments=200}.
 */
class LastBatchTest {
  private static final int MOMENTS = Integer.getInteger("last.batch.moments", 4);
  private static final long WAIT_MILLIS = 20_000;
  private static final long OUTAGE_MILLIS = 10_000;

  private static final Saga<Integer, Integer> ORDER =
      Saga.of(
          "order",
          Integer.class,
          plan -> plan.awaitSignal("paid", Integer.class, Duration.ofMillis(WAIT_MILLIS)));

  private Cluster cluster;
  private Timeline time;
  private Node leader;
  private List<Node> followers;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void anOutageOfAllReplicasLengthensNoWait(int copies) {
    atEachMoment(
        copies,
        moment -> {
          assertThat(status("o")).isEqualTo("running");
          long answeredAt = time.trueMillis();
          time.runFor(moment);
          stopAllForAWhile();

          runTo(answeredAt + WAIT_MILLIS + 500);
          assertThat(status("o")).isEqualTo("compensated");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void evenIfOnlyTheLeaderHasTheNextBatch(int copies) {
    atEachMoment(
        copies,
        moment -> {
          List<String> answered = new ArrayList<>();
          for (int i = 0; i < 200; i++) {
            String id = "o" + i;
            time.afterMicros(
                100L * i, () -> leader.submit(List.of(start(id)), answers -> answered.add(id)));
          }
          time.runFor(10 + moment / 2);
          Network.Trap loss =
              cluster.network().trap(frame -> isFromLeader(frame.from(), frame.to()));
          time.runFor(50);
          List<String> begun = List.copyOf(answered);
          long stoppedAt = time.trueMillis();
          cluster.nodes().forEach(Node::losePower);
          loss.open();
          stopAllForAWhile();

          runTo(stoppedAt + WAIT_MILLIS + 500);
          assertThat(begun).isNotEmpty().allMatch(id -> status(id).equals("compensated"));
        });
  }

  /** It restarts with the batch, is elected, and dies a moment later. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aSuspendedLeadersSagaHasItsWholeTimeThoughAnotherCommitsIt(int copies) {
    atEachMoment(
        copies,
        moment -> {
          List<Node> dead = followers.subList(0, copies / 2);
          dead.forEach(Node::crash);
          Network.Trap loss = cluster.network().trap(frame -> frame.from() != frame.to());
          leader.suspend(3_600_000);
          long sentAt = time.trueMillis();
          leader.submit(List.of(start("o")), answers -> {});
          time.runFor(20);
          leader.crash();
          leader.setClockError(0);
          loss.open();
          leader.start();
          dead.forEach(Node::start);
          time.runUntil(() -> cluster.leaders().containsKey(0), 10_000);
          time.runFor(moment);
          leader.crash();
          time.runFor(3000);
          leader.start();

          runTo(sentAt + WAIT_MILLIS - 100);
          assertThat(status("o")).isEqualTo("running");
        });
  }

  /** Followers take such a batch, and only its leader learns of the suspension. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void soItHasIfTheSuspensionWasShort(int copies) {
    atEachMoment(
        copies,
        moment -> {
          Network.Trap loss =
              cluster.network().trap(frame -> isFromLeader(frame.to(), frame.from()));
          leader.suspend(300);
          long sentAt = time.trueMillis();
          leader.submit(List.of(start("o")), answers -> {});
          time.runFor(1 + moment);
          leader.crash();
          leader.setClockError(0);
          loss.open();
          time.runFor(3000);
          leader.start();

          runTo(sentAt + WAIT_MILLIS - 50);
          assertThat(status("o")).isEqualTo("running");
        });
  }

  /**
   * The link becomes quick just before the suspension, so echoes take no longer than before and
   * followers take the batch. That hides more than the 250 ms which every new leader adds.
   */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void orIfASlowLinkHidALongerOne(int copies) {
    atEachMoment(
        copies,
        moment -> {
          Network.Trap loss = suspendBehindASlowLink();
          long sentAt = time.trueMillis();
          leader.submit(List.of(start("o")), answers -> {});
          time.runFor(5 + moment);
          leader.crash();
          leader.setClockError(0);
          loss.open();
          time.runFor(3000);
          leader.start();

          runTo(sentAt + WAIT_MILLIS - 50);
          assertThat(status("o")).isEqualTo("running");
          runTo(sentAt + WAIT_MILLIS + 500);
          assertThat(status("o")).isEqualTo("compensated");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void evenIfAllRestartAfterASlowLinkHidIt(int copies) {
    atEachMoment(
        copies,
        moment -> {
          Network.Trap loss = suspendBehindASlowLink();
          long sentAt = time.trueMillis();
          leader.submit(List.of(start("o")), answers -> {});
          time.runFor(5 + moment);
          cluster.nodes().forEach(Node::crash);
          leader.setClockError(0);
          loss.open();
          time.runFor(3000);
          cluster.nodes().forEach(Node::start);

          runTo(sentAt + WAIT_MILLIS - 20);
          assertThat(status("o")).isEqualTo("running");
        });
  }

  /**
   * Its new monotonic clock shows nothing, and the dead peer's last reading sides with the leader.
   */
  @ParameterizedTest
  @ValueSource(longs = {60, 240, 260, 810, 990})
  void aPeerThatHasJustRestartedStillShowsASuspension(long suspendedMillis) {
    atEachMoment(
        3,
        moment -> {
          followers.getFirst().crash();
          followers.getFirst().start();
          time.runFor(250 + 20 * moment);
          followers.getLast().crash();
          leader.suspend(suspendedMillis);
          time.runFor(300);
          assertHasItsWholeTime();
        });
  }

  private void assertHasItsWholeTime() {
    long sentAt = time.trueMillis();
    assertThat(status("o")).isEqualTo("running");
    time.runFor(3000);
    leader.setClockError(0);
    followers.getLast().start();

    runTo(sentAt + WAIT_MILLIS - 20);
    assertThat(status("o")).isEqualTo("running");
  }

  /** No process is left that knows when the followers took it. */
  @ParameterizedTest
  @CsvSource({"3,100", "3,240", "3,260", "3,500", "3,990", "5,240", "5,500"})
  void evenIfAllThenRestart(int copies, long suspendedMillis) {
    atEachMoment(
        copies,
        moment -> {
          Network.Trap loss =
              cluster.network().trap(frame -> moment < 4 && isFromLeader(frame.to(), frame.from()));
          leader.suspend(suspendedMillis);
          long sentAt = time.trueMillis();
          leader.submit(List.of(start("o")), answers -> {});
          time.runFor(3 + moment);
          cluster.nodes().forEach(Node::crash);
          leader.setClockError(0);
          loss.open();
          time.runFor(3000);
          cluster.nodes().forEach(Node::start);

          runTo(sentAt + WAIT_MILLIS - 20);
          assertThat(status("o")).isEqualTo("running");
        });
  }

  private void atEachMoment(int copies, IntConsumer script) {
    for (int moment = 0; moment < MOMENTS; moment++) {
      Settings settings = new Settings(Duration.ofMinutes(30), 4 << 10, 8);
      Layout layout = new Layout(copies, 1, 1, settings).withCopies(copies);
      cluster = new Cluster(App.named("shop").saga(ORDER), layout, moment, null);
      time = cluster.time();
      time.runUntil(cluster::healthy, 60_000);
      time.runFor(5000);
      leader = cluster.node(cluster.leaders().get(0).leader());
      followers = cluster.nodes().stream().filter(node -> !node.equals(leader)).toList();
      script.accept(2 * moment % 15);
    }
  }

  /** Gives the trap that keeps the followers' answers from the leader. */
  private Network.Trap suspendBehindASlowLink() {
    List<Network.Frame> underWay = delayAnswersForAWhile(600);
    Network.Trap loss = cluster.network().trap(frame -> isFromLeader(frame.to(), frame.from()));
    Network.Trap silence = cluster.network().trap(frame -> isFromLeader(frame.from(), frame.to()));
    underWay.forEach(cluster.network()::deliver);
    time.runFor(5);
    silence.open();
    leader.suspend(400);
    return loss;
  }

  /** The delay grows slowly, so that the leader stays. Gives the frames that have not arrived. */
  private List<Network.Frame> delayAnswersForAWhile(long mostMillis) {
    Network network = cluster.network();
    long since = time.trueMillis();
    List<Network.Frame> underWay = new ArrayList<>();
    Network.Trap slowness =
        network.trap(
            frame -> {
              if (!isFromLeader(frame.to(), frame.from())) {
                return false;
              }
              underWay.add(frame);
              time.afterMillis(
                  Math.min(mostMillis, (time.trueMillis() - since) / 4),
                  () -> {
                    if (underWay.remove(frame)) {
                      network.deliver(frame);
                    }
                  });
              return true;
            });
    time.runFor(5000);
    slowness.open();
    List<Network.Frame> rest = List.copyOf(underWay);
    underWay.clear();
    return rest;
  }

  private boolean isFromLeader(int from, int to) {
    return from == leader.index() && to != from;
  }

  private void stopAllForAWhile() {
    cluster.nodes().forEach(Node::losePower);
    time.runFor(OUTAGE_MILLIS);
    cluster.nodes().forEach(Node::start);
  }

  private void runTo(long trueMillis) {
    time.runFor(trueMillis - time.trueMillis());
  }

  private static Request start(String id) {
    return Request.start("order", id, Json.write(1), 0);
  }

  private String status(String id) {
    return Json.tree(cluster.ask(leader, start(id)).body()).path("status").asString();
  }
}
