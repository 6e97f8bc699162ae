package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.NotSent;
import dev.skald.api.Retry;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The end of an attempt may drop its call and end its saga, which must then be told no more. */
class CancelDuringDeployTest {
  private static final int SAGAS = 400;

  record OldPay() {
    record Charge(int cents) implements ExternalStep<OldPay, String> {
      @Override
      public CompletionStage<String> run(OldPay pay, Attempt attempt) {
        return refusedConnection();
      }

      @Override
      public CompletionStage<?> undo(OldPay pay, String charge, Attempt attempt) {
        return refusedConnection();
      }
    }
  }

  record NewPay() {
    record Charge(int cents, Optional<String> note) implements ExternalStep<NewPay, String> {
      @Override
      public CompletionStage<String> run(NewPay pay, Attempt attempt) {
        return refusedConnection();
      }

      @Override
      public CompletionStage<?> undo(NewPay pay, String charge, Attempt attempt) {
        return refusedConnection();
      }
    }
  }

  private static CompletionStage<String> refusedConnection() {
    return CompletableFuture.failedFuture(new NotSent("the provider refuses connections"));
  }

  private static <P> App app(Class<P> type, P service, ExternalStep<P, String> charge) {
    Duration delay = Duration.ofMillis(500);
    return App.named("shop")
        .saga(
            Saga.of(
                "buy",
                String.class,
                plan -> plan.deadline(Duration.ofMinutes(5)).step("charge", (key, done) -> charge)))
        .service(
            Service.of("pay", type, service)
                .withKeyLifetime(Duration.ofDays(1))
                .withRetry(new Retry(delay, delay, Duration.ofSeconds(1))));
  }

  @Test
  void aSagaIsCancelledWhileTheOldBuildAttemptsACallThatItCannotRead() {
    App old = app(OldPay.class, new OldPay(), new OldPay.Charge(1));
    Cluster cluster = new Cluster(old, new Layout(3, 1, 6, Settings.DEFAULT), 1, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.node(0).crash();
    cluster
        .node(0)
        .install(app(NewPay.class, new NewPay(), new NewPay.Charge(1, Optional.of("a"))));
    cluster.node(0).start();
    cluster.time().runFor(20_000);
    IntStream.range(0, SAGAS)
        .forEach(
            i -> cluster.ask(cluster.node(1), Request.start("buy", "o" + i, Json.write(""), 0)));

    cluster.time().runFor(2000);
    cluster.network().setRoundTripMicros(40_000); // An attempt is marked for as long as a commit.
    cluster.node(0).crash();
    for (int i = 0; i < SAGAS; i++) {
      cluster.node(1).submit(List.of(Request.cancel("buy", "o" + i)), answers -> {});
      cluster.time().runFor(7);
    }
    cluster.time().runFor(60_000);

    assertThat(IntStream.range(0, SAGAS))
        .map(i -> cluster.ask(cluster.node(1), Request.inspect("buy", "o" + i)))
        .map(answer -> new String(answer.body(), UTF_8))
        .as("only an attempt that a lost leader may have made keeps its saga from ending")
        .allMatch(status -> status.contains("it was cancelled"))
        .filteredOn(status -> status.contains("compensated"))
        .hasSizeGreaterThan(SAGAS / 2);
  }
}
