package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Retry;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * A restored root has time while its child's call is listed, and for a while afterwards. The
 * recovery has ended, so only the child's reports tell the root that.
 */
class HeldTreeTest {
  /** Never answers. */
  static final class Bank {
    record Charge() implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return new CompletableFuture<>();
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return new CompletableFuture<>();
      }
    }
  }

  private static final AtomicBoolean REACHED_GATE = new AtomicBoolean();

  record Gate() {
    record Pass() implements Step<Gate> {
      @Override
      public Gate apply(Gate gate, Turn<Gate> turn) {
        REACHED_GATE.set(true);
        return gate;
      }

      @Override
      public Gate undo(Gate gate, Turn<Gate> turn) {
        return gate;
      }
    }
  }

  private static final Saga<String, String> FARE =
      Saga.of("fare", String.class, plan -> plan.step("charge", (in, done) -> new Bank.Charge()));

  private static final Saga<String, Void> TRIP =
      Saga.of(
          "trip",
          String.class,
          plan -> {
            plan.deadline(Duration.ofMinutes(2));
            plan.child("fare", FARE, (in, done) -> in);
            return plan.step("pass", (gate, done) -> new Gate.Pass().to(gate));
          });

  private Cluster cluster;

  @BeforeEach
  void restoreAndHoldTheChildsCall() throws IOException {
    cluster = start(new Snapshot.Taker(start(null)).take());
    ask(Request.start("trip", "t", Json.write("g"), 0));
    for (var shard : cluster.topology().shards()) {
      ask(new Request.ReleaseCalls(shard.id(), false));
      ask(new Request.EndRecovery(shard.id(), 0, false));
    }
    pass(Duration.ofHours(1));
    assertThat(trip().path("status").asString()).isEqualTo("running");
  }

  @Test
  void rootTimesOutOnceItsChildHasResumedAndHadItsTime() {
    resolve(Map.of("applied", false, "repeat", true));

    pass(Duration.ofMinutes(4));
    assertThat(trip().path("status").asString()).isEqualTo("running");
    pass(Duration.ofMinutes(8));
    assertThat(trip().path("reason").asString()).isEqualTo("it was not decided within 120000 ms");
  }

  /** The root looks at its child every five minutes, so one of these comes just before that. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void rootHasTimeForItsNextStepWheneverTheCallIsResolved(int minutes) {
    pass(Duration.ofMinutes(minutes));
    REACHED_GATE.set(false);
    resolve(Map.of("applied", true, "result", "ch"));

    assertThat(cluster.time().runUntil(REACHED_GATE::get, 1000)).isTrue();
    cluster.nodes().forEach(Node::crash);
    cluster.time().runFor(100_000);
    cluster.nodes().forEach(Node::start);
    cluster.time().runFor(10_000);

    assertThat(trip().path("stalled").asString("")).as("%s", trip()).contains("ready to complete");
  }

  private void resolve(Map<String, Object> finding) {
    List<JsonNode> calls =
        cluster.topology().shards().stream()
            .flatMap(
                shard ->
                    ask(new Request.ListStalled(shard.id(), "", 10)).path("stalled").valueStream())
            .filter(row -> row.has("call"))
            .toList();
    assertThat(calls).hasSize(1);
    JsonNode row = calls.getFirst();
    ask(
        Request.resolve(
            "fare", row.path("key").asString(), row.path("call").asString(), Json.write(finding)));
  }

  private JsonNode trip() {
    return ask(Request.inspect("trip", "t"));
  }

  private void pass(Duration duration) {
    new Pace(cluster).advance(duration);
  }

  private JsonNode ask(Request request) {
    Response response = cluster.ask(cluster.node(0), request);
    JsonNode answer = Json.tree(response.body());
    assertThat(response.code().succeeded()).as("%s", answer).isTrue();
    return answer;
  }

  private static Cluster start(@Nullable Snapshot backup) {
    Duration second = Duration.ofSeconds(1);
    App app =
        App.named("travel")
            .object("gate", new Gate())
            .saga(FARE)
            .saga(TRIP)
            .service(
                Service.of("bank", Bank.class, new Bank())
                    .withKeyLifetime(Duration.ofHours(3))
                    .withRetry(new Retry(second, second, Duration.ofMinutes(20))));
    Cluster cluster = new Cluster(app, new Layout(3, 1, 4, Settings.DEFAULT), 1, null, backup);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
    return cluster;
  }
}
