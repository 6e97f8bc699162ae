package dev.skald.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.skald.api.Refusal;
import dev.skald.client.MockCluster.Reply;
import dev.skald.client.Notebook.Append;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What the client says of a request is true, whoever answered it and whatever travelled with it.
 */
@Timeout(120)
class TruthfulAnswersTest {
  private MockCluster cluster;
  private SkaldClient client;

  @BeforeEach
  void start() throws IOException {
    cluster = new MockCluster();
    ClientOptions options =
        ClientOptions.of(cluster.urls(), "secret").withTimeout(Duration.ofSeconds(100));
    client = SkaldClient.connect(Notebook.APP, options);
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  private static SkaldException failureOf(ThrowingCallable request) {
    return catchThrowableOfType(SkaldException.class, request);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "500 | {\"status\":500,\"error\":\"Internal Server Error\"}",
        "500 | {\"title\":\"Internal Server Error\",\"status\":500,\"detail\":\"x\"}",
        "500 | ''",
        "408 | <html>",
        "429 | {}"
      })
  void aProxysPassingErrorIsRepeated(int status, String body) throws Refusal {
    cluster.handler =
        request -> {
          Reply applied = cluster.batch(request);
          return cluster.seen.size() == 1 ? new Reply(status, body) : applied;
        };
    assertThat(client.call(new Append(5), "a")).isEqualTo(1);
    assertThat(cluster.numbers("a")).containsExactly(5);
  }

  @ParameterizedTest
  @CsvSource({"302,302", "400,400", "403,403", "404,502", "409,502", "412,502", "422,502"})
  void aProxysRefusalSettlesNothing(int status, int reported) {
    cluster.handler = request -> new Reply(status, Map.of("status", status, "detail", "no"));
    List<SkaldException> writes =
        List.of(
            failureOf(() -> client.call(new Append(1), "a", "mine")),
            failureOf(() -> client.start(Notebook.FILING, "a", new Append(1))),
            failureOf(() -> client.cancel(Notebook.FILING, "a")));
    assertThat(writes).allMatch(SkaldException::outcomeUnknown);
    assertThat(writes).extracting(SkaldException::status).containsOnly(reported);
    assertThat(writes.getFirst().idempotencyKey()).isEqualTo("mine");
    assertThat(failureOf(() -> client.inspect(Notebook.FILING, "a")))
        .hasMessageContaining("answered " + status);
  }

  @Test
  void anEmptyAnswerIsNoSuccess() {
    cluster.handler =
        request -> new Reply(200, cluster.seen.size() == 1 ? "" : "{\"state\":{\"numbers\":[4]}}");
    assertThat(client.state(Notebook.class, "a")).isEqualTo(new Notebook(List.of(4)));
  }

  @Test
  void aSuccessOfAnotherShapeLeavesAWriteInDoubt() {
    cluster.handler = request -> new Reply(200, Map.of("ok", true));
    assertThat(failureOf(() -> client.cancel(Notebook.FILING, "a")).outcomeUnknown()).isTrue();
    assertThat(failureOf(() -> client.state(Notebook.class, "a")).status()).isEqualTo(502);
    assertThat(failureOf(() -> client.journal(Notebook.class, "a", "", 1)).status()).isEqualTo(502);
  }

  /** Interrupts this thread once its request has arrived, and holds the answer until it failed. */
  private SkaldException interrupted(ThrowingCallable request) {
    Thread caller = Thread.currentThread();
    AtomicBoolean first = new AtomicBoolean(true);
    CountDownLatch failed = new CountDownLatch(1);
    cluster.handler =
        seen -> {
          if (first.getAndSet(false)) {
            caller.interrupt();
            failed.await();
          }
          return seen.method().equals("GET") ? Reply.problem(404) : cluster.batch(seen);
        };
    SkaldException failure = failureOf(request);
    assertThat(Thread.interrupted()).isTrue();
    failed.countDown();
    return failure;
  }

  @Test
  void anInterruptedCallCanBeRepeatedUnderItsKey() throws Refusal {
    SkaldException failure = interrupted(() -> client.call(new Append(5), "a"));
    assertThat(failure.outcomeUnknown()).isTrue();
    assertThat(client.call(new Append(5), "a", failure.idempotencyKey())).isEqualTo(1);
    assertThat(interrupted(() -> client.call(new Append(6), "b", "mine")).idempotencyKey())
        .isEqualTo("mine");
  }

  @Test
  void anInterruptedReadHadNoEffect() {
    assertThat(interrupted(() -> client.state(Notebook.class, "a")).outcomeUnknown()).isFalse();
    assertThat(interrupted(() -> client.call(new Notebook.Numbers(), "a")).outcomeUnknown())
        .isFalse();
  }

  @Test
  void aThreadThatIsAlreadyInterruptedSendsNothing() {
    Thread.currentThread().interrupt();
    SkaldException failure = failureOf(() -> client.call(new Append(5), "a"));
    assertThat(Thread.interrupted()).isTrue();
    assertThat(failure.outcomeUnknown()).isFalse();
    client.close();
    assertThat(cluster.seen).isEmpty();
  }

  @Test
  void aRepeatThatIsTurnedAwayLeavesTheFirstTryInDoubt() {
    List<ThrowingCallable> writes =
        List.of(
            () -> client.call(new Append(1), "a", "mine"),
            () -> client.start(Notebook.FILING, "a", new Append(1)),
            () -> client.signal(Notebook.FILING, "a", "approval", new Append(1)),
            () -> client.cancel(Notebook.FILING, "a"));
    for (ThrowingCallable write : writes) {
      cluster.handler = request -> Reply.problem(500);
      assertThat(failureOf(write).outcomeUnknown()).isFalse();
      cluster.handler = request -> new Reply(403, "<html>");
      assertThat(failureOf(write).outcomeUnknown()).isTrue();
      cluster.handler = request -> Reply.problem(500);
      assertThat(failureOf(write).outcomeUnknown()).isTrue();
      cluster.handler = request -> Reply.problem(409);
      assertThat(failureOf(write).outcomeUnknown()).isFalse();
    }
  }

  @Test
  void aKeyThatAClientMadeIsInDoubtInAnyOtherClient() {
    cluster.handler = request -> new Reply(403, "<html>");
    String key = failureOf(() -> client.call(new Append(1), "a")).idempotencyKey();
    cluster.handler = request -> Reply.problem(401);
    try (SkaldClient other = SkaldClient.connect(Notebook.APP, cluster.urls(), "secret")) {
      SkaldException repeat = failureOf(() -> other.call(new Append(1), "a", key));
      assertThat(repeat.outcomeUnknown()).isTrue();
      assertThat(repeat.idempotencyKey()).isEqualTo(key);
    }
  }

  @Test
  void anInterruptedCallStaysInDoubtThroughItsRepeats() {
    interrupted(() -> client.call(new Append(6), "b", "mine"));
    Thread.currentThread().interrupt();
    SkaldException atOnce = failureOf(() -> client.call(new Append(6), "b", "mine"));
    assertThat(Thread.interrupted()).isTrue();
    assertThat(atOnce.outcomeUnknown()).isTrue();
    cluster.handler = request -> Reply.problem(401);
    assertThat(failureOf(() -> client.call(new Append(6), "b", "mine")).outcomeUnknown()).isTrue();
  }

  @Test
  void closeWaitsForAnAnswerThatTheNodeWasAskedToHold() {
    cluster.handler =
        request -> {
          Thread.sleep(3000);
          return new Reply(200, Map.of("status", "completed"));
        };
    ClientOptions brief =
        ClientOptions.of(cluster.urls(), "secret")
            .withTimeout(Duration.ofSeconds(1))
            .withAttemptTimeout(Duration.ofSeconds(1));
    CompletableFuture<SagaStatus> run;
    try (SkaldClient other = SkaldClient.connect(Notebook.APP, brief)) {
      run = other.async().run(Notebook.FILING, "a", new Append(1), Duration.ofMinutes(1));
    }
    assertThat(run).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 413})
  void aBatchThatIsRefusedForOneCallFailsOnlyThatCall(int status) {
    CountDownLatch queued = new CountDownLatch(1);
    cluster.handler =
        request -> {
          queued.await();
          return request.body().toString().contains(":777}")
              ? Reply.problem(status)
              : cluster.batch(request);
        };
    List<CompletableFuture<Integer>> calls =
        IntStream.range(0, 1500)
            .mapToObj(i -> client.async().call(new Append(i), "k" + i % 50))
            .toList();
    queued.countDown();
    client.close();
    assertThat(calls)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .containsExactly(calls.get(777));
    assertThatThrownBy(calls.get(777)::join).hasMessageEndingWith("problem " + status);
    assertThat(cluster.numbers("k27")).hasSize(29).isSorted();
  }

  @Test
  void oneOddResultSpoilsNoOtherAnswer() throws Refusal {
    String odd =
        "{\"a\":1,\"a\":" + "9".repeat(2000) + ",\"" + "n".repeat(60_000) + "\":1e9999999999}";
    cluster.handler =
        request ->
            new Reply(200, "{\"entries\":[{\"number\":2,\"time\":0,\"result\":" + odd + "}]}");
    assertThat(client.journal(Notebook.class, "a", "", 1).entries()).hasSize(1);
  }

  record Exact(double zero, float small, float largest, List<Double> more, Set<String> ordered) {}

  @Test
  void valuesArriveAsTheyWereSent() {
    String json =
        """
        {"status":"completed","result":{"zero":-0.0,"small":7.038531E-26,"largest":3.4028235E38,
        "more":[-0.0,4.9E-324,1.0E10],"ordered":["z","a","m"]}}""";
    cluster.handler = request -> new Reply(200, json);
    Exact read = client.inspect(Notebook.FILING, "a").orElseThrow().result(Exact.class);
    assertThat(read)
        .isEqualTo(
            new Exact(
                -0.0,
                7.038531E-26f,
                Float.MAX_VALUE,
                List.of(-0.0, Double.MIN_VALUE, 1e10),
                Set.of("a", "m", "z")));
    assertThat(read.ordered()).containsExactly("z", "a", "m");
  }

  @Test
  void aTokenThatIsMissingOnceFailsOnlyThatRequest() {
    AtomicBoolean missing = new AtomicBoolean(true);
    ClientOptions options =
        ClientOptions.of(cluster.urls(), "secret").withToken(() -> missing.get() ? null : "secret");
    cluster.handler = request -> new Reply(202, Map.of("status", "running"));
    try (SkaldClient other = SkaldClient.connect(Notebook.APP, options)) {
      assertThat(failureOf(() -> other.start(Notebook.FILING, "a", new Append(1))).status())
          .isEqualTo(400);
      missing.set(false);
      assertThat(other.start(Notebook.FILING, "a", new Append(1)).ended()).isFalse();
    }
  }

  @Test
  void halfACharacterIsSentAsItIsForTheNodeToRefuse() {
    cluster.handler = request -> Reply.problem(400);
    failureOf(() -> client.signal(Notebook.FILING, "a", "approval", "\uD83D"));
    assertThat(cluster.seen.getFirst().body().asString()).isEqualTo("\uD83D");
  }
}
