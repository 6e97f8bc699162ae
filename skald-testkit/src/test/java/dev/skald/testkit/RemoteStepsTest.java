package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.skald.api.App;
import dev.skald.api.Named;
import dev.skald.api.Refusal;
import dev.skald.api.RemoteService;
import dev.skald.api.RemoteStep;
import dev.skald.api.Saga;
import dev.skald.api.WebhookVerifier;
import dev.skald.testkit.SagaRun.Status;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Skald's side of a step that a worker runs. {@code clients/tests} has the workers' side. */
class RemoteStepsTest {
  private static final URI WORKERS = URI.create("http://seats.example/steps");
  private static final String OLD = "whsec_" + "A".repeat(32);
  private static final String NEW = "B".repeat(32);

  record Seats(URI endpoint, String secret) implements RemoteService {
    record Hold(int row) implements RemoteStep<Long> {}

    record Upgrade(int row) implements RemoteStep<Voucher> {}

    record Voucher(String voucherCode, OffsetDateTime expires, Optional<String> giftNote) {}

    @Named("print-ticket")
    record Print(int row) implements RemoteStep<Void> {}
  }

  record Listing(URI endpoint, String secret) implements RemoteService {
    record All() implements RemoteStep<List<String>> {}
  }

  private static final Saga<Integer, Long> BOOK =
      Saga.of(
          "book",
          Integer.class,
          plan -> {
            var seat = plan.step("hold", (row, done) -> new Seats.Hold(row));
            plan.step("print", (row, done) -> new Seats.Print(row));
            return seat;
          });

  private static App app(String secret) {
    return App.named("cinema")
        .service(RemoteService.of("seats", Seats.class, new Seats(WORKERS, secret)))
        .saga(BOOK);
  }

  /** It prints no ticket for an odd row. */
  private static FakeWorker worker() {
    return new FakeWorker()
        .step(Seats.Hold.class, hold -> Long.MAX_VALUE - hold.row())
        .step(
            Seats.Print.class,
            print -> {
              if (print.row() % 2 == 1) {
                throw new Refusal("out of paper");
              }
              return null;
            });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'voucherCode': 'V', 'expires': '2030-01-31T09:00:00Z'} | COMPLETED",
        "{'later': [{}], 'voucherCode': 'V', 'expires': '2030-01-31T09:00:00Z'} | COMPLETED",
        "{'voucher_code': 'V', 'expires': '2030-01-31T09:00:00Z'} | RUNNING",
        "{'voucherCode': 'V', 'expires': '2030-01-31T09:00:00Z', 'gift_note': 'Hi'} | RUNNING",
        "{'voucher_code': 'V', 'voucherCode': 'V', 'expires': '2030-01-31T09:00:00Z'} | COMPLETED",
        "{'voucherCode': 'V', 'expires': '2030-01-31T09:00:00Z', 'giftNote': null, 'gift_note': null} | COMPLETED",
        "{'voucherCode': null, 'expires': '2030-01-31T09:00:00Z'} | RUNNING",
        "{'voucherCode': 7, 'expires': '2030-01-31T09:00:00Z'} | RUNNING",
        "{'voucherCode': 'V', 'expires': 1896080400000} | RUNNING",
        "{'voucherCode': 'V', 'expires': ''} | RUNNING"
      })
  void aResultIsReadAsStrictlyAsAClientsBodyButMayHaveLaterFields(String result, Status status) {
    Saga<Integer, Seats.Voucher> upgrade =
        Saga.of(
            "upgrade",
            Integer.class,
            plan -> plan.step("upgrade", (row, done) -> new Seats.Upgrade(row)));
    Sim sim = Sim.of(app(OLD).saga(upgrade)).keepAnswers();
    FakeResponse answer = applied(result.replace('\'', '"'));
    sim.serve("seats.example", request -> WorkerSignatures.signed(answer, request, OLD));

    SagaRun<Seats.Voucher> run = sim.start(upgrade, "u", 1);
    sim.advance(Duration.ofSeconds(2));

    assertThat(run.status()).isEqualTo(status);
  }

  private static Sim simAt(String endpoint) {
    Seats seats = new Seats(URI.create(endpoint), OLD);
    return Sim.of(
        App.named("cinema").service(RemoteService.of("seats", Seats.class, seats)).saga(BOOK));
  }

  private static FakeResponse applied(String result) {
    return new FakeResponse(200, Map.of("skald-outcome", "applied"), result.getBytes(UTF_8));
  }

  @ParameterizedTest
  @CsvSource({
    "http://seats.example, RUNNING",
    "http://127.0.0.1.example, RUNNING",
    "https://seats.example, COMPLETED",
    "http://127.0.0.1, COMPLETED"
  })
  void anUnsignedAnswerCountsOnlyIfNobodyCouldHaveChangedItOnTheNetwork(
      String endpoint, Status status) {
    Sim sim = simAt(endpoint);
    sim.serve(URI.create(endpoint).getHost(), request -> applied("7"));

    SagaRun<Long> run = sim.start(BOOK, "b", 2);
    sim.advance(Duration.ofSeconds(2));

    assertThat(run.status()).isEqualTo(status);
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret", "body", "status", "call", "reflected"})
  void aForgedAnswerSettlesNoRunAndNoUndo(String forged) {
    for (boolean ofUndo : List.of(false, true)) {
      Sim sim = simAt("http://seats.example/").keepAnswers();
      FakeWorker worker = worker();
      sim.serve(
          "seats.example",
          request ->
              request.json(Map.class).containsKey("undo") == ofUndo
                  ? forge(forged, request)
                  : worker.answer(request));
      SagaRun<Long> run = sim.start(BOOK, "b", 1);
      sim.advance(Duration.ofSeconds(5));

      assertThat(run.status()).isEqualTo(ofUndo ? Status.COMPENSATING : Status.RUNNING);
      assertThat(run.stalled().toString()).contains("signature is wrong");

      sim.serve("seats.example", worker);
      assertThat(run.await()).isEqualTo(Status.COMPENSATED);
      assertThat(worker.inEffect(Seats.Hold.class)).isEmpty();
    }
  }

  private static FakeResponse forge(String part, FakeRequest request) throws Exception {
    FakeResponse signed = WorkerSignatures.signed(applied("7"), request, OLD);
    return switch (part) {
      case "secret" -> WorkerSignatures.signed(applied("7"), request, NEW);
      case "body" -> new FakeResponse(200, signed.headers(), new byte[] {'8'});
      case "status" ->
          new FakeResponse(422, signed.headers(), signed.body())
              .withHeader("skald-outcome", "refused");
      case "call" ->
          WorkerSignatures.signed(
              applied("7"),
              new FakeRequest(request.sent().header("webhook-signature", "v1,other")),
              OLD);
      default ->
          new FakeResponse(200, signed.headers(), request.body())
              .withHeader("skald-signature", request.header("webhook-signature").orElseThrow());
    };
  }

  @Test
  void runsAndUndosAreSignedAndHaveTheDocumentedBodies() {
    Sim sim = Sim.of(app(OLD));
    FakeWorker worker = worker();
    List<FakeRequest> sent = new ArrayList<>();
    sim.serve(
        WORKERS.getHost(),
        request -> {
          sent.add(request);
          return isSigned(request, OLD, sim) ? worker.answer(request) : FakeResponse.status(401);
        });

    var run = sim.start(BOOK, "b1", 1);

    assertEquals(Status.COMPENSATED, run.await());
    assertEquals("out of paper", run.reason());
    String key = sent.getFirst().header("webhook-id").orElseThrow();
    assertEquals(
        List.of(
            "{\"step\":\"hold\",\"input\":{\"row\":1}}",
            "{\"step\":\"print-ticket\",\"input\":{\"row\":1}}",
            "{\"step\":\"hold\",\"undo\":\"" + key + "\"}"),
        sent.stream().map(request -> new String(request.body(), UTF_8)).toList());
    assertEquals(Long.MAX_VALUE - 2, sim.start(BOOK, "b2", 2).result(Long.class));
    assertEquals(List.of(new Seats.Hold(2)), worker.inEffect(Seats.Hold.class));
  }

  private static boolean isSigned(FakeRequest request, String secret, Sim sim) {
    return WebhookVerifier.standard(secret)
        .verify(name -> request.header(name).orElse(""), request.body(), sim.now());
  }

  @Test
  void aCallInDoubtGoesOnUnderANewSecretAndAFreshDate() {
    Sim sim = Sim.of(app(OLD));
    FakeWorker worker = worker();
    sim.serve(
        WORKERS.getHost(),
        request -> {
          var answer = worker.answer(request);
          return isSigned(request, NEW, sim) ? answer : FakeResponse.status(504);
        });
    var run = sim.start(BOOK, "b1", 2);
    sim.advance(Duration.ofMinutes(10));
    assertEquals(Status.COMPENSATING, run.status());

    sim.upgrade(app(NEW));

    assertEquals(Status.COMPENSATED, run.await());
    assertEquals(List.of(), worker.inEffect(Seats.Hold.class));
  }

  @Test
  void aStatusThatNoWorkerGaveSettlesNothing() {
    for (int status : List.of(200, 422)) {
      Sim sim = Sim.of(app(OLD)).keepAnswers();
      sim.serve(WORKERS.getHost(), request -> FakeResponse.json(status, 7));
      var run = sim.start(BOOK, "b1", 2);
      sim.advance(Duration.ofSeconds(10));

      assertEquals(Status.RUNNING, run.status());
      assertTrue(run.stalled().toString().contains("other than a worker answered " + status));
    }
  }

  @Test
  void aStepWaitsForTheDeployThatAddsIt() {
    Sim sim = Sim.of(app(OLD));
    FakeWorker worker = new FakeWorker().step(Seats.Hold.class, hold -> 7L);
    sim.serve(WORKERS.getHost(), worker);
    var run = sim.start(BOOK, "b1", 2);
    sim.advance(Duration.ofSeconds(5));
    assertTrue(run.stalled().toString().contains("no step print-ticket"));

    worker.step(Seats.Print.class, print -> null);

    assertEquals(7, run.result(Long.class));
  }

  @Test
  void aWeakSecretOrAGenericResultIsRefusedAtStartUp() {
    for (String secret : List.of("", "whsec_", "c2hvcnQ=", "not Base64 " + NEW)) {
      assertThrows(IllegalArgumentException.class, () -> app(secret));
    }
    assertThrows(
        IllegalArgumentException.class,
        () -> RemoteService.of("listing", Listing.class, new Listing(WORKERS, OLD)));
  }

  @Test
  void onlyCompletedSagasHoldSeatsThroughFaultsAndADeploy() {
    Sim.explore(
        30,
        () -> app(OLD),
        sim -> {
          FakeWorker worker = worker();
          sim.serve(
              WORKERS.getHost(),
              request -> {
                var answer = worker.answer(request);
                if (sim.random().nextInt(4) == 0) {
                  throw new IOException("the worker was killed");
                }
                return answer;
              });
          for (int row = 0; row < 12; row++) {
            var run = sim.start(BOOK, "b" + row, row);
            if (row == 6) {
              sim.upgrade(app(NEW));
            } else if (sim.random().nextInt(4) == 0) {
              run.cancel();
            }
          }
          sim.settle();
          assertEquals(
              IntStream.range(0, 12)
                  .filter(row -> sim.saga(BOOK, "b" + row).status() == Status.COMPLETED)
                  .boxed()
                  .toList(),
              worker.inEffect(Seats.Hold.class).stream().map(Seats.Hold::row).sorted().toList());
        });
  }
}
