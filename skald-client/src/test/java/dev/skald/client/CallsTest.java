package dev.skald.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.skald.api.Refusal;
import dev.skald.client.MockCluster.Reply;
import dev.skald.client.MockCluster.Seen;
import dev.skald.client.Notebook.Append;
import dev.skald.model.catalog.Address;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class CallsTest {
  private MockCluster cluster;
  private ClientOptions options;

  @BeforeEach
  void start() throws IOException {
    cluster = new MockCluster();
    options =
        ClientOptions.of(cluster.urls(), "\uFEFFsecret\r\n").withTimeout(Duration.ofSeconds(100));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private SkaldClient connect() {
    return SkaldClient.connect(Notebook.APP, options);
  }

  @Test
  void resultsHaveTheirDeclaredTypes() throws Refusal {
    try (SkaldClient client = connect()) {
      assertThat(client.call(new Append(7), "\"å/")).isEqualTo(1);
      assertThat(client.call(new Notebook.Numbers(), "\"å/")).containsExactly(7L);
      assertThat(cluster.seen.getFirst().header("Authorization")).isEqualTo("Bearer secret");
    }
  }

  @Test
  void aResultThatCannotBeReadBackIsRefusedUnsentButCanBeHadAsJson() throws Refusal {
    try (SkaldClient client = connect()) {
      assertThatThrownBy(() -> client.call(new Notebook.Audit(7), "a", "k"))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContainingAll("Count.hidden", "callJson");
      assertThat(cluster.seen).isEmpty();

      assertThat(client.callJson(new Append(7), "a", "k")).hasToString("1");
      assertThat(client.callJson(new Notebook.Numbers(), "a")).hasToString("[7]");
      assertThat(client.callJson(new Notebook.Audit(7), "a").isMissingNode()).isFalse();
    }
  }

  @Test
  void mistakesAreCaughtBeforeAnythingIsSent() {
    try (SkaldClient client = connect()) {
      assertThatThrownBy(() -> client.send(new Notebook.Clear(), "a"))
          .hasMessageContaining("@Exposed");
      assertThatThrownBy(() -> client.call(new Append(1), "")).hasMessageContaining("1 to 512");
      assertThatThrownBy(() -> client.call(new Append(1), "a", "k\r\n"))
          .hasMessageContaining("ASCII");
      assertThatThrownBy(() -> client.state(String.class, "a")).hasMessageContaining("String");
      assertThatThrownBy(() -> ClientOptions.of(cluster.urls(), "top\nsecret"))
          .hasMessageNotContaining("secret");
      assertThatThrownBy(() -> ClientOptions.of(List.of(URI.create("localhost:80")), "t"))
          .hasMessageContaining("http://HOST:PORT");
      assertThat(cluster.seen).isEmpty();
    }
  }

  @Test
  void callsThatPileUpTravelTogether() {
    CountDownLatch queued = new CountDownLatch(1);
    cluster.handler =
        request -> {
          queued.await();
          return cluster.batch(request);
        };
    try (SkaldClient client = connect()) {
      var calls =
          IntStream.range(0, 6000)
              .mapToObj(i -> client.async().call(new Append(i), "k" + i))
              .toList();
      queued.countDown();
      assertThat(calls).allSatisfy(call -> assertThat(call.join()).isEqualTo(1));
    }
    assertThat(cluster.seen).hasSizeLessThan(60).allMatch(seen -> seen.body().size() <= 1000);
  }

  @Test
  void aCallThatOvertakesAnotherIsSentAgainBehindIt() {
    CountDownLatch overtaken = new CountDownLatch(1);
    cluster.handler =
        request -> {
          if (!request.body().get(0).has("after")) {
            overtaken.await();
          }
          Reply reply = cluster.batch(request);
          overtaken.countDown();
          return reply;
        };
    try (SkaldClient client = connect()) {
      client.async().call(new Append(1), "a");
      client.async().call(new Append(2), "a");
    }
    assertThat(cluster.outOfOrder).hasValue(1);
    assertThat(cluster.numbers("a")).containsExactly(1, 2);
  }

  @ParameterizedTest
  @CsvSource({"1,true", "2,true", "3,true", "4,true", "1,false", "2,false", "3,false", "4,false"})
  void everyCallTakesEffectOnceAndInOrderThroughFaults(int seed, boolean lossy) {
    Random faults = new Random(seed);
    List<Seen> delayed = new CopyOnWriteArrayList<>();
    cluster.entryFault =
        () -> faults.nextInt(300) > 0 ? 0 : lossy && faults.nextBoolean() ? 503 : 429;
    cluster.handler =
        request -> {
          Thread.sleep(faults.nextInt(4));
          if (!delayed.isEmpty()) {
            cluster.batch(delayed.get(faults.nextInt(delayed.size())));
          }
          switch (lossy ? faults.nextInt(16) : -1) {
            case 0 -> cluster.batch(request);
            case 1 -> delayed.add(request);
            default -> {
              return cluster.batch(request);
            }
          }
          return Reply.NONE;
        };
    Random random = new Random(seed);
    Map<String, List<Integer>> expected = new HashMap<>();
    List<Runnable> checks = new ArrayList<>();
    try (SkaldClient blocking = connect()) {
      AsyncClient client = blocking.async();
      for (int i = 0; i < 2000; i++) {
        String key = "k" + random.nextInt(8);
        List<Integer> numbers = expected.computeIfAbsent(key, absent -> new ArrayList<>());
        int before = numbers.size();
        int kind = random.nextInt(60);
        if (kind < 2) {
          var call = client.call(new Append(MockCluster.REFUSED), key);
          checks.add(() -> assertThatThrownBy(call::join).hasMessageContaining("422"));
        } else if (kind == 2) {
          var read = client.call(new Notebook.Numbers(), key);
          checks.add(() -> assertThat(read.join()).hasSizeGreaterThanOrEqualTo(before));
        } else {
          numbers.add(i);
          var call =
              kind < 6
                  ? client.call(new Append(i), key, "own-" + i)
                  : client.call(new Append(i), key);
          checks.add(() -> assertThat(call.join()).isEqualTo(before + 1));
        }
        if (i % 200 == 0) {
          checks.get(i / 2).run();
        }
      }
    }
    checks.forEach(Runnable::run);
    expected.forEach((key, numbers) -> assertThat(cluster.numbers(key)).isEqualTo(numbers));
  }

  /** Calls may fail here, but whatever the client says of one must be true. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void answersStayTrueWhenHandlersSometimesThrowAndAttemptsArriveLate(int seed) {
    Random faults = new Random(seed);
    CountDownLatch queued = new CountDownLatch(1);
    List<Seen> delayed = new CopyOnWriteArrayList<>();
    cluster.entryFault = () -> faults.nextInt(20) == 0 ? 500 : 0;
    cluster.handler =
        request -> {
          queued.await();
          if (faults.nextInt(3) > 0) {
            return cluster.batch(request);
          }
          delayed.add(request);
          if (faults.nextBoolean()) {
            cluster.batch(request);
          }
          return Reply.NONE;
        };
    List<CompletableFuture<Integer>> calls;
    try (SkaldClient client = connect()) {
      calls =
          IntStream.range(0, 2000)
              .mapToObj(i -> client.async().call(new Append(i), "k" + i % 200))
              .toList();
      queued.countDown();
    }
    cluster.entryFault = () -> 0;
    delayed.forEach(cluster::batch);

    for (int i = 0; i < calls.size(); i++) {
      List<Integer> numbers = cluster.numbers("k" + i % 200);
      assertThat(numbers).isSorted().doesNotHaveDuplicates();
      CompletableFuture<Integer> call = calls.get(i);
      if (!call.isCompletedExceptionally()) {
        assertThat(call.join()).isEqualTo(numbers.indexOf(i) + 1);
      } else if (!((SkaldException) call.exceptionNow()).outcomeUnknown()) {
        assertThat(numbers).as("after %s", call.exceptionNow()).doesNotContain(i);
      }
    }
    assertThat(calls).anyMatch(call -> !call.isCompletedExceptionally());
  }

  @Test
  void aRepeatedKeyDoesNotLetLaterCallsJumpTheQueue() throws Exception {
    try (SkaldClient client = connect()) {
      client.call(new Append(1), "a", "old");
      AtomicBoolean first = new AtomicBoolean(true);
      cluster.entryFault = () -> first.getAndSet(false) ? 429 : 0;
      client.async().call(new Append(2), "a");
      client.async().call(new Append(1), "a", "old");
      client.async().call(new Append(3), "a");
    }
    assertThat(cluster.numbers("a")).containsExactly(1, 2, 3);
  }

  @Test
  void aLostAnswerIsAskedForAgainOnAnotherNode() throws Refusal {
    cluster.handler =
        request -> {
          Reply reply = cluster.batch(request);
          return cluster.seen.size() == 1 ? Reply.NONE : reply;
        };
    try (SkaldClient client = connect()) {
      assertThat(client.call(new Append(5), "a")).isEqualTo(1);
    }
    assertThat(cluster.seen.get(1).node()).isNotEqualTo(cluster.seen.get(0).node());
    assertThat(cluster.seen.get(1).body()).isEqualTo(cluster.seen.get(0).body());
  }

  @Test
  void aSilentNodeAndADeadOneArePassedOver() throws Refusal {
    cluster.stop(0);
    cluster.handler =
        request -> {
          if (request.node() == 1) {
            request.exchange().sendResponseHeaders(200, 100);
            new CountDownLatch(1).await();
          }
          return cluster.batch(request);
        };
    options = options.withAttemptTimeout(Duration.ofMillis(400));
    try (SkaldClient client = connect()) {
      for (int i = 0; i < 12; i++) {
        assertThat(client.call(new Append(i), "k" + i)).isEqualTo(1);
      }
    }
  }

  @Test
  void retryAfterIsObeyed() throws Refusal {
    List<Long> times = new CopyOnWriteArrayList<>();
    cluster.handler =
        request -> {
          times.add(System.nanoTime());
          request.exchange().getResponseHeaders().add("Retry-After", "1");
          return times.size() == 1 ? Reply.problem(429) : cluster.batch(request);
        };
    try (SkaldClient client = connect()) {
      client.call(new Append(1), "a");
    }
    assertThat(Duration.ofNanos(times.get(1) - times.get(0))).isGreaterThan(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 429, 500, 503})
  void aFailureSaysWhetherTheCallMayHaveHadAnEffect(int status) {
    cluster.handler = request -> Reply.problem(status);
    options = options.withTimeout(Duration.ofSeconds(1));
    try (SkaldClient client = connect()) {
      var failure =
          catchThrowableOfType(SkaldException.class, () -> client.call(new Append(1), "a", "mine"));
      assertThat(failure.status()).isEqualTo(status);
      assertThat(failure.outcomeUnknown()).isEqualTo(status != 500);
      assertThat(failure.idempotencyKey()).isEqualTo("mine");
      var underNewKey =
          catchThrowableOfType(SkaldException.class, () -> client.call(new Append(1), "b"));
      assertThat(underNewKey.outcomeUnknown()).isEqualTo(status == 503);
    }
  }

  @Test
  void callsBehindOneInDoubtAreNotRun() throws InterruptedException {
    CountDownLatch queued = new CountDownLatch(1);
    cluster.handler =
        request -> {
          queued.await();
          return Reply.problem(503);
        };
    options = options.withTimeout(Duration.ofSeconds(1));
    try (SkaldClient client = connect()) {
      var first = client.async().call(new Append(1), "a");
      Thread.sleep(1100);
      var second = client.async().call(new Append(2), "a", "own");
      queued.countDown();
      assertThatThrownBy(first::join).hasMessageContaining("the outcome is unknown");
      assertThatThrownBy(second::join).hasMessageContaining("An earlier call to notebook/a");
    }
    assertThat(cluster.seen).hasSize(1);
  }

  @Test
  void aNewCallDoesNotOvertakeOneWhoseDoubtIsNotYetReported() {
    CountDownLatch queued = new CountDownLatch(1);
    cluster.handler =
        request -> {
          queued.await();
          return request.body().size() == 2 ? Reply.problem(503) : cluster.batch(request);
        };
    options = options.withTimeout(Duration.ofSeconds(2));
    try (SkaldClient client = connect()) {
      client.async().call(new Append(1), "a");
      var first = client.async().call(new Append(2), "a", "first");
      var second = client.async().call(new Append(3), "a", "second");
      // This runs after the first has failed, and before the second has.
      var third = first.exceptionallyCompose(doubt -> client.async().call(new Append(4), "a"));
      queued.countDown();
      assertThatThrownBy(third::join).hasMessageContaining("An earlier call to notebook/a");
      assertThatThrownBy(second::join).hasMessageContaining("the outcome is unknown");
      assertThat(client.async().call(new Append(2), "a", "first").join()).isEqualTo(2);
    }
    assertThat(cluster.numbers("a")).containsExactly(1, 2);
  }

  @Test
  void aHandlerThatThrowsAfterALostAttemptLeavesTheCallInDoubt() {
    CountDownLatch queued = new CountDownLatch(1);
    cluster.handler =
        request -> {
          queued.await();
          return cluster.seen.size() == 1 ? Reply.NONE : cluster.batch(request);
        };
    try (SkaldClient client = connect()) {
      var first = client.async().call(new Append(MockCluster.BROKEN), "a");
      var second = client.async().call(new Append(2), "a", "own");
      queued.countDown();
      assertThatThrownBy(first::join).hasMessageContainingAll("500", "the outcome is unknown");
      assertThatThrownBy(second::join).hasMessageContaining("An earlier call to notebook/a");
    }
    assertThat(cluster.numbers("a")).isEmpty();
  }

  @Test
  void closeWaitsForAnswersAndTheirContinuations() {
    List<CompletableFuture<Integer>> calls;
    try (SkaldClient client = connect()) {
      calls =
          IntStream.range(0, 3000)
              .mapToObj(i -> client.async().call(new Append(i), "k" + i).thenApply(n -> n + 1))
              .toList();
    }
    assertThat(calls.reversed()).allMatch(call -> call.getNow(0) == 2);
  }

  @Test
  void callsTurnedAwayOnlyBecauseAnEarlierOneFailedGoAgainAtOnce() {
    CountDownLatch queued = new CountDownLatch(1);
    cluster.handler =
        request -> {
          queued.await();
          request.exchange().getResponseHeaders().add("Retry-After", "100000");
          return request.body().size() == 2
              ? new Reply(200, List.of(Reply.problem(400), Reply.problem(429)))
              : cluster.batch(request);
        };
    try (SkaldClient client = connect()) {
      client.async().call(new Append(1), "a", "alone");
      client.async().call(new Append(2), "a");
      client.async().call(new Append(3), "a");
      queued.countDown();
    }
    assertThat(cluster.numbers("a")).containsExactly(1, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noCallPassesOneThatFailedUnderItsOwnKey(boolean laterHasOwnKey) {
    CountDownLatch queued = new CountDownLatch(1);
    cluster.handler =
        request -> {
          queued.await();
          return request.body().size() == 2
              ? new Reply(200, List.of(Reply.problem(500), Reply.problem(429)))
              : cluster.batch(request);
        };
    try (SkaldClient client = connect()) {
      append(client, 1, true);
      var failed = append(client, 2, true);
      var later = append(client, 3, laterHasOwnKey);
      queued.countDown();
      assertThatThrownBy(failed::join).hasCauseInstanceOf(SkaldException.class);
      assertThatThrownBy(later::join).hasMessageContaining("held back");

      append(client, 2, true).join();
      append(client, 3, laterHasOwnKey).join();
    }
    assertThat(cluster.numbers("a")).containsExactly(1, 2, 3);
  }

  @Test
  void callsThatAreRepeatedAsTheyFailKeepTheirOrder() {
    CountDownLatch queued = failFirstBatch(500);
    try (SkaldClient client = connect()) {
      List<CompletableFuture<Integer>> calls =
          IntStream.rangeClosed(1, 5)
              .mapToObj(
                  n -> append(client, n, true).exceptionallyCompose(e -> append(client, n, true)))
              .toList();
      queued.countDown();
      calls.forEach(CompletableFuture::join);
    }
    assertThat(cluster.numbers("a")).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void aNewCallBehindARepeatDoesNotPassTheCallsThatAreHeld() {
    CountDownLatch queued = failFirstBatch(500);
    try (SkaldClient client = connect()) {
      var calls = IntStream.rangeClosed(1, 5).mapToObj(n -> append(client, n, true)).toList();
      var sixth =
          calls
              .getFirst()
              .exceptionallyCompose(
                  failure ->
                      append(client, 1, true).thenCombine(append(client, 6, true), Math::max));
      queued.countDown();

      assertThatThrownBy(sixth::join).hasMessageContaining("held back");
      IntStream.rangeClosed(2, 6).forEach(n -> append(client, n, true).join());
    }
    assertThat(cluster.numbers("a")).containsExactly(1, 2, 3, 4, 5, 6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCallIsHeldUntilTheFutureOfTheOneBeforeItHasFailed(boolean ownKey) {
    cluster.handler = request -> Reply.problem(403);
    try (SkaldClient client = connect()) {
      AsyncClient async = client.async();
      for (int round = 0; round < 300; round++) {
        String key = "a" + round;
        var first =
            ownKey ? async.call(new Append(0), key, "first") : async.call(new Append(0), key);
        List<CompletableFuture<Integer>> behind = new ArrayList<>();
        while (!first.isDone()) {
          var next = async.call(new Append(1), key, "next");
          if (!first.isDone()) {
            behind.add(next);
          } else {
            assertThatThrownBy(next::join); // So that the next round's first call travels alone.
          }
          LockSupport.parkNanos(1);
        }
        behind.forEach(next -> assertThatThrownBy(next::join).hasMessageContaining("held back"));
      }
    }
  }

  @Test
  void aCallerThatPassesANewCallAsEachEndsIsNotHeldForEver() {
    CountDownLatch queued = failFirstBatch(500);
    try (SkaldClient client = connect()) {
      var calls =
          IntStream.rangeClosed(1, 5)
              .mapToObj(
                  n ->
                      append(client, n, true)
                          .exceptionallyCompose(e -> append(client, n + 5, true)))
              .toList();
      queued.countDown();
      calls.forEach(CompletableFuture::join);
    }
    assertThat(cluster.numbers("a")).containsExactly(6, 7, 8, 9, 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {403, 404})
  void noCallPassesOneThatNeverReachedItsHandler(int status) {
    CountDownLatch queued = new CountDownLatch(1);
    AtomicBoolean failed = new AtomicBoolean();
    cluster.handler =
        request -> {
          queued.await();
          return request.body().get(0).has("after") || failed.getAndSet(true)
              ? cluster.batch(request)
              : new Reply(200, List.of(Reply.problem(status)));
        };
    try (SkaldClient client = connect()) {
      var first = append(client, 1, false);
      var second = append(client, 2, false);
      queued.countDown();

      assertThatThrownBy(first::join).hasMessageContaining(Integer.toString(status));
      assertThatThrownBy(second::join).hasMessageContaining("held back");
      append(client, 1, false).join();
      append(client, 2, false).join();
    }
    assertThat(cluster.numbers("a")).containsExactly(1, 2);
  }

  @RepeatedTest(10) // Whether the sender wakes before the first call's future fails is a race.
  void norDoesOneThatWasWaitingForRoom() throws InterruptedException {
    CountDownLatch queued = failFirstBatch(403);
    options = options.withMaxQueuedBytes(1000);
    try (SkaldClient client = connect()) {
      var first = append(client, 1, false);
      CompletableFuture<CompletableFuture<Integer>> second = new CompletableFuture<>();
      Thread sender = Thread.ofPlatform().start(() -> second.complete(append(client, 2, false)));
      while (sender.getState() != Thread.State.TIMED_WAITING && sender.isAlive()) {
        Thread.sleep(5);
      }
      queued.countDown();

      assertThatThrownBy(first::join).hasMessageContaining("403");
      assertThatThrownBy(second.join()::join).hasMessageContaining("held back");
      append(client, 1, false).join();
      append(client, 2, false).join();
    }
    assertThat(cluster.numbers("a")).containsExactly(1, 2);
  }

  @Test
  void norOneThatBeganToWaitBeforeItsCallerWasTold() {
    Line line = new Line(new Address("list", "a"));
    Call first = new Call(line.address, "append", new byte[0], "first", true, 0);
    line.add(first);
    line.expire(1, new ArrayList<>());
    Call next = new Call(line.address, "append", new byte[0], "next", true, 0);

    assertThat(line.wouldHold(next)).isTrue();
    assertThat(line.wouldHold(new Call(line.address, "append", new byte[0], "first", false, 0)))
        .isFalse();
    first.complete();
    assertThat(line.wouldHold(next)).isFalse();
  }

  @Test
  void noCallPassesOneThatRanOutOfTime() throws InterruptedException {
    CountDownLatch queued = failFirstBatch(429);
    options = options.withTimeout(Duration.ofSeconds(2));
    try (SkaldClient client = connect()) {
      var first = append(client, 1, false);
      Thread.sleep(2100);
      var second = append(client, 2, false);
      queued.countDown();

      assertThatThrownBy(first::join).hasMessageContaining("429");
      assertThatThrownBy(second::join).hasMessageContaining("held back");
      append(client, 1, false).join();
      append(client, 2, false).join();
    }
    assertThat(cluster.numbers("a")).containsExactly(1, 2);
  }

  /** Nothing is answered until the latch opens. */
  private CountDownLatch failFirstBatch(int status) {
    CountDownLatch queued = new CountDownLatch(1);
    AtomicBoolean failed = new AtomicBoolean();
    cluster.handler =
        request -> {
          queued.await();
          return request.body().get(0).has("after") || failed.getAndSet(true)
              ? cluster.batch(request)
              : Reply.problem(status);
        };
    return queued;
  }

  private static CompletableFuture<Integer> append(SkaldClient client, int number, boolean ownKey) {
    return ownKey
        ? client.async().call(new Append(number), "a", "key" + number)
        : client.async().call(new Append(number), "a");
  }

  @Test
  void aFullQueueHoldsTheSenderBack() throws Exception {
    CountDownLatch release = new CountDownLatch(1);
    cluster.handler =
        request -> {
          release.await();
          return cluster.batch(request);
        };
    options = options.withMaxQueuedBytes(10_000);
    AtomicInteger accepted = new AtomicInteger();
    try (SkaldClient client = connect()) {
      Runnable sendAll =
          () -> {
            while (accepted.get() < 100) {
              client.async().call(new Append(accepted.get()), "a");
              accepted.incrementAndGet();
            }
          };
      Thread sender = Thread.ofPlatform().start(sendAll);
      while (sender.getState() != Thread.State.TIMED_WAITING && sender.isAlive()) {
        Thread.sleep(5);
      }
      assertThat(accepted).hasValueLessThan(20);
      release.countDown();
      sender.join();
    }
    assertThat(cluster.numbers("a")).hasSize(100).isSorted();
  }

  @Test
  void callsGoToTheLeaderButNeverToAnAddressThatWasNotGiven() throws Exception {
    try (MockCluster stranger = new MockCluster();
        SkaldClient client = connect()) {
      int half = Address.HASHES / 2;
      cluster.leaders =
          () ->
              List.of(
                  Map.of("start", 0, "leader", "http://n2"),
                  Map.of("start", half, "leader", stranger.urls().getFirst()));
      // The client learns what each node calls itself in turn, so this takes a few seconds.
      for (int i = 0, inARow = 0; inARow < 30; i++) {
        client.call(new Append(1), "k" + i);
        if (new Address("notebook", "k" + i).hash() < half) {
          inARow = cluster.seen.getLast().node() == 2 ? inARow + 1 : 0;
        }
        Thread.sleep(10);
      }
      assertThat(stranger.seen).isEmpty();
    }
  }

  @Test
  void noCallPassesOneThatFailedUnderTheClientsKey() {
    CountDownLatch queued = new CountDownLatch(1);
    cluster.handler =
        request -> {
          queued.await();
          return cluster.batch(request);
        };
    try (SkaldClient client = connect()) {
      append(client, 1, false);
      var failed = append(client, MockCluster.BROKEN, false);
      var later = append(client, 3, false);
      queued.countDown();
      assertThatThrownBy(failed::join).hasCauseInstanceOf(SkaldException.class);
      assertThatThrownBy(later::join).hasMessageContaining("held back");
      assertThat(cluster.numbers("a")).containsExactly(1);

      append(client, 3, false).join();
    }
    assertThat(cluster.numbers("a")).containsExactly(1, 3);
  }
}
