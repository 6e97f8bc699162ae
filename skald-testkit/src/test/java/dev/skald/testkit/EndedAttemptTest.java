package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Http;
import dev.skald.api.Retry;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.SecondLook;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Resolving a call whose action has stopped waiting for a request that is still open. */
class EndedAttemptTest {
  /** The stages that its attempts have returned, which the test ends. */
  record Bank(List<CompletableFuture<String>> stages, List<Attempt> attempts) {
    record Charge() implements Action<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        CompletableFuture<String> stage =
            attempt
                .http(Http.post(URI.create("http://bank.test/"), this), answer -> "ok")
                .toCompletableFuture();
        bank.stages.add(stage);
        bank.attempts.add(attempt);
        return stage;
      }

      @Override
      public Retry retry(Retry usual) {
        return new Retry(Duration.ofMinutes(1), Duration.ofMinutes(1), usual.timeout());
      }
    }
  }

  record Order() {
    @Exposed
    record Pay() implements Event<Order> {
      @Override
      public Order apply(Order order, Turn<Order> turn) {
        turn.call(new Bank.Charge());
        return order;
      }
    }
  }

  private final List<CompletableFuture<String>> stages = new ArrayList<>();
  private final List<Attempt> attempts = new ArrayList<>();
  private Cluster cluster = clusterOf(1);
  private Node asked = cluster.node(0);
  private String key = "";

  private Cluster clusterOf(int nodes) {
    return new Cluster(
        App.named("shop")
            .object("order", new Order())
            .service(
                Service.of("bank", Bank.class, new Bank(stages, attempts))
                    .withKeyLifetime(Duration.ofHours(3))),
        new Layout(nodes, 1, 1, Settings.DEFAULT),
        1,
        null,
        null);
  }

  @BeforeEach
  void beginARetryOfAListedCall() {
    cluster.outside().serve("bank.test", any -> new CompletableFuture<>());
    cluster.time().runUntil(cluster::healthy, 60_000);
    ask(Request.invoke("order", "o", "pay", Json.write(new Order.Pay()), ""));
    cluster.time().runFor(600_000);
    key = stalled().findValue("call").asString();
    int before = stages.size();
    cluster.time().runUntil(() -> stages.size() > before, 600_000);
    cluster.time().runFor(1000);
    assertThat(stages.getLast()).isNotDone();
  }

  @Test
  void aCallIsNotTakenAsUnappliedUntilItsRequestIsOver() {
    giveUp();
    cluster.time().runFor(1000);
    assertThat(resolve(false)).isEqualTo(ResultCode.CONFLICT);

    cluster.time().runFor(10_000);
    assertThat(resolve(false)).isEqualTo(ResultCode.OK);
  }

  @Test
  void norByAResolutionThatWaitedForTheAttempt() {
    cluster.time().afterMillis(1000, this::giveUp);

    assertThat(resolve(false)).isEqualTo(ResultCode.CONFLICT);
    assertThat(stalled().findValuesAsString("call")).containsExactly(key);
  }

  @Test
  void norByTheNextLeader() {
    giveUp();
    cluster.time().runFor(500);
    cluster.node(0).crash();
    cluster.node(0).start();
    cluster.time().runUntil(cluster::healthy, 60_000);
    assertThat(resolve(false)).isEqualTo(ResultCode.CONFLICT);

    cluster.time().runFor(11_000);
    assertThat(resolve(false)).isEqualTo(ResultCode.OK);
  }

  @Test
  void norWhileBlockingCodeOutlastsItsTimeOut() {
    List<ResultCode> answers = new ArrayList<>();
    attempts
        .getLast()
        .fetch(
            () -> {
              // The cluster goes on while this does not return.
              cluster.time().runFor(15_000);
              return answers.add(resolve(false));
            });
    cluster.time().runFor(1000);

    assertThat(answers).containsExactly(ResultCode.CONFLICT);
    assertThat(resolve(false)).isEqualTo(ResultCode.OK);
  }

  @Test
  void norWhileItDoesSoOnAnEarlierLeader() {
    assertRefusedAfterAChangeOfLeader(Node::resume);

    cluster.time().runFor(6000);
    assertThat(resolve(false)).isEqualTo(ResultCode.OK);
  }

  @Test
  void norIfThatNodeIsSilent() {
    assertRefusedAfterAChangeOfLeader(stillPaused -> {});
  }

  @Test
  void aNodeThatDiedInAnAttemptMustFirstComeBack() {
    Node leader = leaderOfThree();
    leader.losePower();
    cluster.time().runFor(30_000);
    assertThat(resolve(false)).isEqualTo(ResultCode.CONFLICT);

    leader.start();
    cluster.time().runFor(30_000);
    assertThat(resolve(false)).isEqualTo(ResultCode.OK);
  }

  @Test
  void butNotOneWhoseAttemptsWereSeenToEnd() {
    Node leader = leaderOfThree();
    cluster.time().runFor(12_000);
    leader.losePower();
    cluster.time().runFor(30_000);

    assertThat(resolve(false)).isEqualTo(ResultCode.OK);
  }

  private Node leaderOfThree() {
    cluster = clusterOf(3);
    asked = cluster.node(0);
    beginARetryOfAListedCall();
    Node leader = cluster.node(cluster.leaders().get(0).leader());
    asked = cluster.node((leader.index() + 1) % 3);
    return leader;
  }

  private void assertRefusedAfterAChangeOfLeader(Consumer<Node> afterwards) {
    Node leader = leaderOfThree();
    List<ResultCode> answers = new ArrayList<>();
    attempts
        .getLast()
        .fetch(
            () -> {
              leader.pause();
              cluster.time().runFor(5000);
              leader.host().retire();
              afterwards.accept(leader);
              cluster.time().runFor(25_000);
              return answers.add(resolve(false));
            });
    cluster.time().runFor(31_000);

    assertThat(answers).containsExactly(ResultCode.CONFLICT);
  }

  @Test
  void itIsTakenAsAppliedAtOnce() {
    giveUp();
    cluster.time().runFor(1000);

    assertThat(resolve(true)).isEqualTo(ResultCode.OK);
  }

  /** Does what {@link CompletableFuture#orTimeout} would. */
  private void giveUp() {
    stages.getLast().completeExceptionally(new TimeoutException());
  }

  private ResultCode resolve(boolean applied) {
    byte[] finding = Json.write(Map.of("applied", applied, "repeat", !applied));
    return SecondLook.resolve(this::ask, Request.resolve("order", "o", key, finding)).code();
  }

  private JsonNode stalled() {
    return Json.tree(ask(new Request.ListStalled(0, "", 10)).body());
  }

  private Response ask(Request request) {
    return cluster.ask(asked, request);
  }
}
