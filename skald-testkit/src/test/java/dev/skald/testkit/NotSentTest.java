package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.NotSent;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.testsupport.OpenBug;
import java.io.IOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An action declares that a failure of its own library has sent nothing. */
class NotSentTest {
  record Bank(Function<Attempt, CompletionStage<String>> code, List<String> refunds) {
    record Pay() implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return bank.code.apply(attempt);
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String charge, Attempt attempt) {
        return attempt.blocking(() -> bank.refunds.add(charge));
      }
    }
  }

  private static final Saga<Boolean, String> SALE =
      Saga.of(
          "sale",
          Boolean.class,
          plan -> plan.deadline(Duration.ofSeconds(10)).step("pay", (in, done) -> new Bank.Pay()));

  private final List<String> refunds = new ArrayList<>();
  private boolean down = true;
  private int tries;

  enum Spelling {
    BLOCKING,
    UNDER_KEY,
    MAPPED,
    IN_A_LOGIN,
    FROM_RUN,
    BY_ITS_OWN_CLIENT
  }

  private String charge() {
    tries++;
    if (down) {
      throw new NotSent(new ConnectException("Connection refused"));
    }
    return "ch_1";
  }

  private CompletionStage<String> charge(Spelling spelling, Attempt attempt) {
    return switch (spelling) {
      case BLOCKING -> attempt.blocking(this::charge);
      case UNDER_KEY -> attempt.blockingUnderKey(key -> charge());
      case MAPPED -> attempt.blocking(this::charge).thenApply(String::strip);
      case IN_A_LOGIN -> attempt.fetch(this::charge).thenCompose(id -> attempt.blocking(() -> id));
      case FROM_RUN -> CompletableFuture.completedStage(charge());
      case BY_ITS_OWN_CLIENT -> CompletableFuture.supplyAsync(this::charge, Runnable::run);
    };
  }

  private Sim shop(Function<Attempt, CompletionStage<String>> code) {
    Service<Bank> bank =
        Service.of("bank", Bank.class, new Bank(code, refunds)).withAccount("shop");
    return Sim.of(App.named("shop").saga(SALE).service(bank.withKeyLifetime(Duration.ofDays(1))));
  }

  @Test
  void aChargeShouldBeUndoneThoughItsLibrarysOwnRepeatSentNothing() {
    List<String> charges = new ArrayList<>();
    Sim sim =
        shop(
            attempt ->
                attempt.blocking(
                    () -> {
                      if (charges.isEmpty()) {
                        charges.add("ch_1"); // Its answer is lost, and the library tries again.
                      }
                      return charge();
                    }));
    sim.start(SALE, "s", true);
    sim.advance(Duration.ofSeconds(11));
    down = false;
    sim.advance(Duration.ofMinutes(1));

    OpenBug.expect(
        "NotSent is believed though a library has resent the request",
        () -> assertThat(refunds).isEqualTo(charges),
        () -> assertThat(refunds).isEmpty());
  }

  @ParameterizedTest
  @EnumSource
  void aSagaThatTimesOutInAnOutageChargesNobodyAfterIt(Spelling spelling) {
    Sim sim = shop(attempt -> charge(spelling, attempt));
    SagaRun<String> sale = sim.start(SALE, "s", true);
    sim.advance(Duration.ofSeconds(9));
    assertThat(sale.stalled()).get().asString().contains("nothing was sent", "Connection refused");
    assertThat(sale.stalled()).get().asString().doesNotContain("may have been applied");

    sim.advance(Duration.ofSeconds(2));
    assertThat(sale.status()).isEqualTo(SagaRun.Status.COMPENSATED);

    int triesInOutage = tries;
    down = false;
    sim.advance(Duration.ofMinutes(1));
    assertThat(tries).isEqualTo(triesInOutage).isGreaterThan(3);
    assertThat(refunds).isEmpty();
    assertThat(sim.stalled()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void oneThatOutlastsTheOutageCompletes(Spelling spelling) {
    Sim sim = shop(attempt -> charge(spelling, attempt));
    SagaRun<String> sale = sim.start(SALE, "s", true);
    sim.advance(Duration.ofSeconds(2));
    down = false;

    assertThat(sale.result(String.class)).isEqualTo("ch_1");
  }

  @Test
  void aPlainRefusalIsThenBelieved() {
    Sim sim =
        shop(
            attempt ->
                attempt.blocking(
                    () -> {
                      down = tries < 2;
                      charge();
                      throw new Refusal("no such card");
                    }));
    SagaRun<String> sale = sim.start(SALE, "s", true);
    sale.await();

    assertThat(sale.reason()).isEqualTo("no such card");
  }

  @ParameterizedTest
  @EnumSource(names = {"BLOCKING", "FROM_RUN"})
  void anEarlierAttemptsDoubtStays(Spelling later) {
    Sim sim =
        shop(
            attempt -> {
              if (attempt.number() > 1) {
                return down ? charge(later, attempt) : attempt.blocking(this::charge);
              }
              return attempt.blocking(
                  () -> {
                    throw new SocketTimeoutException("Read timed out");
                  });
            });

    assertThatItIsSettledAndRefunded(sim);
  }

  @Test
  void anOperatorIsNotToldThatNothingWasSentOfACallInDoubt() {
    Sim sim =
        shop(
            attempt ->
                attempt.blocking(
                    () -> {
                      if (attempt.number() == 1) {
                        throw new SocketTimeoutException("Read timed out");
                      }
                      return charge();
                    }));
    sim.start(SALE, "s", true);
    sim.advance(Duration.ofSeconds(9));

    assertThat(sim.stalled())
        .singleElement()
        .asString()
        .contains("an earlier attempt may have been applied", "Connection refused");
  }

  @Test
  void itIsNotBelievedOnceBlockingWorkHasFailedOtherwise() {
    assertThatItIsSettledAndRefunded(
        shop(
            attempt ->
                attempt
                    .blocking(() -> down ? List.<String>of().getFirst() : "ch_1")
                    .exceptionally(failure -> charge())));
  }

  @Test
  void norOnceARequestHasLeft() {
    Http.Request request = Http.post(URI.create("http://bank.test/"), "card");
    assertThatItIsSettledAndRefunded(
        shop(attempt -> attempt.http(request, answer -> charge()))
            .serve("bank.test", sent -> FakeResponse.status(200)));
  }

  private void assertThatItIsSettledAndRefunded(Sim sim) {
    SagaRun<String> sale = sim.start(SALE, "s", true);
    sim.advance(Duration.ofMinutes(1));
    assertThat(sale.status()).isEqualTo(SagaRun.Status.COMPENSATING);

    down = false;
    assertThat(sale.await()).isEqualTo(SagaRun.Status.COMPENSATED);
    assertThat(refunds).contains("ch_1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUT", "DELETE", "POST"})
  void itIsNotBelievedOfARequestThatTheJdkHadSentBefore(String method) throws Exception {
    IOException refused = sendToAServerThatDies(method);
    Sim sim =
        shop(
            attempt ->
                attempt.blocking(
                    () -> {
                      if (down) {
                        throw new NotSent(refused);
                      }
                      return "ch_1";
                    }));
    SagaRun<String> sale = sim.start(SALE, "s", true);
    sim.advance(Duration.ofSeconds(11));

    down = false;

    assertThat(sale.await()).isEqualTo(SagaRun.Status.COMPENSATED);
    assertThat(refunds).containsExactly("ch_1");
  }

  /** These are OkHttp's failures after a server has died, and after each address has refused. */
  @Test
  void norIfItsCauseTellsOfAnEarlierFailureOfAnotherKind() {
    IOException resent = new ConnectException("Failed to connect");
    resent.addSuppressed(new IOException("unexpected end of stream"));
    IOException refused = new ConnectException("Failed to connect");
    refused.addSuppressed(new ConnectException("Failed to connect"));

    assertThat(new NotSent(new IllegalStateException(resent)).isBelieved()).isFalse();
    assertThat(new NotSent(refused).isBelieved()).isTrue();
  }

  /** The server reads the request, and stops. The JDK reports only its second connection. */
  private static IOException sendToAServerThatDies(String method) throws Exception {
    ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    FutureTask<Integer> dies =
        new FutureTask<>(
            () -> {
              try (Socket connection = server.accept()) {
                server.close();
                return connection.getInputStream().read(new byte[4096]);
              }
            });
    Thread.ofPlatform().start(dies);
    URI uri = URI.create("http://127.0.0.1:" + server.getLocalPort());
    HttpURLConnection request = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    request.setRequestMethod(method);
    IOException refused = catchThrowableOfType(ConnectException.class, request::getInputStream);
    assertThat(dies.get()).isPositive();
    return refused;
  }
}
