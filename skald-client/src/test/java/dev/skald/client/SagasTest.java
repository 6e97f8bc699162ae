package dev.skald.client;

import static dev.skald.client.Notebook.FILING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.client.MockCluster.Reply;
import dev.skald.client.MockCluster.Seen;
import dev.skald.client.Notebook.Append;
import dev.skald.client.SagaStatus.Phase;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SagasTest {
  private static final Reply RUNNING = new Reply(202, Map.of("status", "running"));

  private MockCluster cluster;
  private SkaldClient client;

  @BeforeEach
  void start() throws IOException {
    cluster = new MockCluster();
    client = SkaldClient.connect(Notebook.APP, cluster.urls(), "secret");
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  private void answerInTurn(Reply... replies) {
    Iterator<Reply> next = List.of(replies).iterator();
    cluster.handler = request -> next.next();
  }

  @Test
  void runRepeatsAnUnsettledStartAndWaitsForTheEnd() {
    answerInTurn(
        Reply.NONE,
        new Reply(502, "<html>"),
        RUNNING,
        RUNNING,
        new Reply(200, Map.of("status", "completed", "result", 12)));
    SagaStatus status = client.run(FILING, "a/b +é", new Append(1), Duration.ofMinutes(1));
    assertThat(status.result(Long.class)).isEqualTo(12L);
    assertThat(cluster.seen)
        .extracting(Seen::method)
        .containsExactly("PUT", "PUT", "PUT", "GET", "GET");
    assertThat(cluster.seen)
        .extracting(Seen::path)
        .containsOnly("/v1/sagas/filing/a%2Fb%20%2B%C3%A9");
    assertThat(cluster.seen.getFirst().header("Prefer")).isEqualTo("wait=10");
  }

  @Test
  void aSagaThatAlreadyRanIsNeverSaidToHaveHadNoEffect() {
    cluster.handler = request -> Reply.problem(410);
    List<Runnable> requests =
        List.of(
            () -> client.start(FILING, "a", new Append(1)),
            () -> client.await(FILING, "a", Duration.ofMinutes(1)),
            () -> client.inspect(FILING, "a"),
            () -> client.cancel(FILING, "a"));
    for (Runnable request : requests) {
      assertThatThrownBy(request::run)
          .isInstanceOfSatisfying(
              SkaldException.class, e -> assertThat(e.alreadyRan() && e.outcomeUnknown()).isTrue())
          .hasMessageNotContaining("repeat");
    }
    assertThat(cluster.seen).hasSize(requests.size());
  }

  @Test
  void aWaitThatRunsOutGivesTheStatusSoFar() {
    cluster.handler = request -> RUNNING;
    SagaStatus status = client.await(FILING, "a", Duration.ofMillis(100));
    assertThat(status.phase()).isEqualTo(Phase.RUNNING);
    assertThatThrownBy(() -> status.result(Void.class)).hasMessageContaining("RUNNING");
  }

  @Test
  void anErrorAfterTheStartDoesNotPassForNoEffect() {
    answerInTurn(RUNNING, Reply.problem(401));
    assertThatThrownBy(() -> client.run(FILING, "a", new Append(1), Duration.ofMinutes(1)))
        .isInstanceOfSatisfying(SkaldException.class, e -> assertThat(e.outcomeUnknown()).isTrue());
  }

  @Test
  void onlyAMissingSagaIsEmpty() {
    answerInTurn(Reply.problem(404), Reply.problem(401));
    assertThat(client.inspect(FILING, "a")).isEmpty();
    assertThatThrownBy(() -> client.inspect(FILING, "a")).hasMessage("problem 401");
  }

  @Test
  void signalsAndCancelsReachTheirRoutes() {
    answerInTurn(RUNNING, new Reply(200, Map.of("status", "compensated", "reason", "cancelled")));
    client.signal(FILING, "..", "approval", new Append(3));
    assertThat(client.cancel(FILING, "a").reason()).contains("cancelled");
    assertThat(cluster.seen)
        .extracting(Seen::path)
        .containsExactly("/v1/sagas/filing/%2E%2E/signals/approval", "/v1/sagas/filing/a/cancel");
    assertThat(cluster.seen.getFirst().body()).hasToString("{\"number\":3}");
  }

  @Test
  void stateFromANewerBuildIsStillRead() {
    answerInTurn(new Reply(200, "{\"state\": {\"numbers\": [4], \"added\": true}}"));
    assertThat(client.state(Notebook.class, "a")).isEqualTo(new Notebook(List.of(4)));
  }

  @Test
  void moreSagasThanConnectionsAreAllStarted() {
    Set<String> started = ConcurrentHashMap.newKeySet();
    cluster.handler =
        request -> {
          started.add(request.path());
          return started.size() < 700 ? RUNNING : new Reply(200, Map.of("status", "completed"));
        };
    var runs =
        IntStream.range(0, 700)
            .mapToObj(
                i -> client.async().run(FILING, "s" + i, new Append(i), Duration.ofMinutes(1)))
            .toList();
    assertThat(runs).allMatch(run -> run.join().ended());
  }

  @Test
  void aWaitAtANodeThatFallsSilentIsRepeatedElsewhere() throws Exception {
    CountDownLatch never = new CountDownLatch(1);
    cluster.handler =
        request -> {
          if (cluster.seen.size() == 1) {
            cluster.silent.add(request.node());
            never.await();
          }
          return new Reply(200, Map.of("status", "completed"));
        };
    // No time-out can be what ends the first attempt.
    ClientOptions patient =
        ClientOptions.of(cluster.urls(), "secret")
            .withTimeout(Duration.ofHours(1))
            .withAttemptTimeout(Duration.ofHours(1));
    try (SkaldClient other = SkaldClient.connect(Notebook.APP, patient)) {
      assertThat(other.run(FILING, "a", new Append(1), Duration.ofMinutes(1)).ended()).isTrue();
    }
    assertThat(cluster.seen).extracting(Seen::method).containsExactly("PUT", "PUT");
    assertThat(cluster.seen).extracting(Seen::node).doesNotHaveDuplicates();
  }

  @Test
  void aLongWaitAtANodeThatIsWellIsLeftAlone() {
    cluster.handler =
        request -> {
          Thread.sleep(1500);
          return new Reply(200, Map.of("status", "completed"));
        };
    client.run(FILING, "a", new Append(1), Duration.ofMinutes(1));
    assertThat(cluster.seen).hasSize(1);
  }

  @Test
  void aNodeThatFailsItsHealthCheckGetsNoRequestsUntilItPasses() {
    cluster.handler = request -> RUNNING;
    client.inspect(FILING, "a");
    int usual = cluster.seen.getLast().node();
    cluster.unhealthy.add(usual);
    inspectUntil(node -> node != usual);
    cluster.unhealthy.clear();
    inspectUntil(node -> node == usual);
  }

  private void inspectUntil(IntPredicate servedBy) {
    do {
      LockSupport.parkNanos(20_000_000);
      assertThat(client.inspect(FILING, "a")).isPresent();
    } while (!servedBy.test(cluster.seen.getLast().node()));
  }

  @Test
  void aProxyThatDropsTheStreamsHandshakeGetsPlainRequests() {
    cluster.handshake = Reply.NONE;
    cluster.handler = request -> RUNNING;
    assertThat(client.start(FILING, "a", new Append(1)).phase()).isEqualTo(Phase.RUNNING);
  }

  @Test
  void aClosedClientTakesNothing() {
    client.close();
    assertThatThrownBy(() -> client.start(FILING, "a", new Append(1)))
        .hasMessage("The client is closed");
  }
}
