package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedStage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is sent for a request, and where, at first and when it is repeated. */
class SavedRequestsTest {
  private static final URI EAST = URI.create("http://east.test/charges");
  private static final URI WEST = URI.create("http://west.test/charges");

  record Bank(Function<Attempt, CompletionStage<String>> run) {
    record Pay() implements Action<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return bank.run.apply(attempt);
      }
    }
  }

  /** The same service in a build whose action is a single request. */
  record PlainBank(Function<Attempt, Http.Request> request) {
    record Pay() implements HttpAction<PlainBank, String> {
      @Override
      public Http.Request request(PlainBank bank, Attempt attempt) {
        return bank.request.apply(attempt);
      }

      @Override
      public String read(Http.Response answer) {
        return ok(answer);
      }
    }
  }

  private final List<FakeRequest> seen = new ArrayList<>();

  /** How many requests fail before the bank is well. */
  private int failures = 1;

  private KeyPolicy keys = KeyPolicy.DEFAULT.withLifetime(Duration.ofHours(3));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theKeyGoesInTheHeaderThatTheServiceDeclares(boolean ownKey) {
    keys = KeyPolicy.PAYPAL;
    Http.Request order = Http.post(EAST, "order");
    Http.Request request = ownKey ? order.header("paypal-request-id", "own") : order;
    Sim sim = start(running(attempt -> send(attempt, request)));

    assertThat(sim.stalled()).isEmpty();
    assertThat(seen).hasSize(2).allMatch(sent -> sent.header("Idempotency-Key").isEmpty());
    assertThat(headers("PayPal-Request-Id"))
        .containsOnly(ownKey ? "own" : headers("PayPal-Request-Id").getFirst());
  }

  @Test
  void aRequestInDoubtIsNotSentWithItsKeyInAnotherHeader() {
    failures = Integer.MAX_VALUE;
    Sim sim = start(plain(attempt -> Http.post(EAST, 5)));
    keys = KeyPolicy.PAYPAL;
    upgrade(sim, plain(attempt -> Http.post(EAST, 5)));

    assertThat(seen).allMatch(sent -> sent.header("PayPal-Request-Id").isEmpty());
    assertThat(sim.stalled()).singleElement().asString().contains("had its key in Idempotency-Key");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norToAnotherHost(boolean plain) {
    Function<Attempt, Http.Request> request = SavedRequestsTest::failingOver;
    Sim sim =
        start(plain ? plain(request) : running(attempt -> send(attempt, request.apply(attempt))));

    assertThat(hosts()).containsExactly("east.test");
    assertThat(sim.stalled()).singleElement().asString().contains("east.test", "west.test");
  }

  @Test
  void unlessItsHostsShareKeys() {
    keys = keys.withSharedHosts();
    start(plain(SavedRequestsTest::failingOver));

    assertThat(hosts()).containsExactly("east.test", "west.test");
    assertThat(headers("Idempotency-Key")).containsOnly(headers("Idempotency-Key").getFirst());
  }

  @Test
  void aRequestThatNeverLeftMayGoToAnotherHost() {
    failures = 0;
    Sim sim = Sim.of(plain(SavedRequestsTest::failingOver));
    sim.serve("west.test", this::answer)
        .serve(
            "east.test",
            request -> {
              throw new ConnectException();
            });
    pay(sim);

    assertThat(hosts()).containsExactly("west.test");
    assertThat(sim.stalled()).isEmpty();
  }

  @Test
  void aPasswordInTheAddressMayChange() {
    start(
        plain(
            attempt -> Http.post(URI.create("http://u:p" + attempt.number() + "@east.test/"), 5)));

    assertThat(seen).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"application/x-www-form-urlencoded", "text/plain", "application/json"})
  void textWhoseTypeIsGivenIsSentAsItIs(String type) {
    Http.Request request = Http.post(EAST, "name=\"Zoë\"&n=1").header("content-type", type);
    start(running(attempt -> attempt.fetch(request).thenCompose(any -> send(attempt, request))));

    assertThat(seen).hasSize(2).allMatch(sent -> sent.header("Content-Type").get().equals(type));
    assertThat(bodies()).containsOnly("name=\"Zoë\"&n=1");
  }

  @Test
  void jsonIsWrittenForTheServiceAndNotForStorage() {
    Object body = Map.of("at", ZonedDateTime.parse("2030-01-01T12:00:30+01:00[Europe/Paris]"));
    Http.Request request = Http.post(EAST, body);
    start(running(attempt -> attempt.fetch(request).thenCompose(any -> send(attempt, request))));

    assertThat(bodies()).hasSize(2).containsOnly("{\"at\":\"2030-01-01T12:00:30+01:00\"}");
  }

  @Test
  void aBodyThatVariesStallsItsCall() {
    Sim sim = start(running(attempt -> send(attempt, Http.post(EAST, attempt.number()))));

    assertThat(bodies()).containsExactly("1");
    assertThat(sim.stalled()).singleElement().asString().contains("body differs", "attempt.then");
  }

  /** {@code Map.of} has another order in each process. */
  @Test
  void butNotOneWhoseMembersComeInAnotherOrder() {
    start(
        running(
            attempt -> {
              Map<String, Integer> body = new LinkedHashMap<>();
              for (String name : attempt.number() == 1 ? List.of("a", "b") : List.of("b", "a")) {
                body.put(name, 1);
              }
              Http.Request sent = attempt.asSent(Http.post(EAST, body));
              return send(attempt, sent.header("Signed", new String((byte[]) sent.body(), UTF_8)));
            }));

    assertThat(bodies()).hasSize(2).containsOnly("{\"a\":1,\"b\":1}").isEqualTo(headers("Signed"));
  }

  @Test
  void anHttpActionIsNotGivenTheAnswerToAnotherBuildsRequest() {
    failures = Integer.MAX_VALUE;
    Sim sim = start(running(attempt -> send(attempt, Http.post(EAST, "register"))));
    upgrade(sim, plain(attempt -> Http.post(EAST, "charge")));

    assertThat(sim.stalled()).singleElement().asString().contains("body differs");
  }

  @Test
  void aRequestThatHasFailedMayBeSentAgainInItsAttemptWithANewToken() {
    Http.Request charge = Http.post(EAST, "charge");
    Sim sim =
        start(
            running(
                attempt ->
                    send(attempt, charge.header("Authorization", "old"))
                        .exceptionallyCompose(
                            expired -> send(attempt, charge.header("Authorization", "new")))
                        .thenApply(id -> "attempt " + attempt.number())));

    assertThat(sim.saga(sale(new Bank.Pay()), "s").result(String.class)).isEqualTo("attempt 1");
    assertThat(headers("Authorization")).containsExactly("old", "new");
    assertThat(headers("Idempotency-Key")).containsOnly(headers("Idempotency-Key").getFirst());
  }

  @Test
  void aResultThatIsHeldBackAfterAFailureKeepsTheWaitThatTheServiceAskedFor() {
    Sim sim = Sim.of(running(attempt -> post(attempt, "charge").exceptionally(busy -> "ok")));
    List<Instant> times = new ArrayList<>();
    sim.serve(
        "east.test",
        request -> {
          seen.add(request);
          times.add(sim.now());
          return FakeResponse.status(429).withHeader("Retry-After", "20");
        });
    pay(sim);
    sim.advance(Duration.ofSeconds(20));

    assertThat(bodies()).containsExactly("\"charge\"", "\"charge\"");
    assertThat(Duration.between(times.get(0), times.get(1)).toSeconds()).isGreaterThanOrEqualTo(20);
    assertThat(sim.stalled()).singleElement().asString().contains("has not succeeded", "429");
  }

  @Test
  void aTestThatAwaitsAnActionWithTwoEffectsFailsWithTheMend() {
    failures = 0;
    Sim sim = Sim.of(running(attempt -> post(attempt, "a").thenCompose(id -> post(attempt, "b"))));
    SagaRun<String> sale =
        sim.serve("east.test", this::answer).start(sale(new Bank.Pay()), "s", true);

    assertThatThrownBy(sale::await).hasMessageContainingAll("has one effect", "attempt.then(next)");
    assertThat(bodies()).containsOnly("\"a\"");
  }

  @Test
  void aWorkerThatTakesANewItemInPlaceOfTheSavedOneStalls() {
    Sim sim =
        start(
            running(
                attempt ->
                    attempt
                        .fetch(() -> attempt.number() == 1 ? "a" : "b")
                        .thenCompose(item -> post(attempt, item))));

    assertThat(bodies()).containsExactly("\"a\"");
    assertThat(sim.stalled()).singleElement().asString().contains("has one effect");
  }

  @Test
  void aRandomKeyIsNotSentAgainBehindANewFixedOne() {
    Sim sim =
        start(
            running(
                attempt ->
                    (attempt.number() == 1 ? completedStage("") : post(attempt, "note"))
                        .thenCompose(noted -> post(attempt, "refund" + attempt.number()))));

    assertThat(bodies()).containsExactly("\"refund1\"");
    assertThat(sim.stalled()).singleElement().asString().contains("has one effect");
  }

  private static Http.Request failingOver(Attempt attempt) {
    return Http.post(attempt.number() == 1 ? EAST : WEST, 5);
  }

  private static CompletionStage<String> post(Attempt attempt, String name) {
    String key = attempt.idempotencyKey() + "-" + name;
    return send(attempt, Http.post(EAST, name).header("Idempotency-Key", key));
  }

  private static CompletionStage<String> send(Attempt attempt, Http.Request request) {
    return attempt.http(request, SavedRequestsTest::ok);
  }

  private static String ok(Http.Response answer) {
    if (answer.status() != 200) {
      throw answer.retryLater();
    }
    return "ok";
  }

  private static Saga<Boolean, String> sale(Action<?, String> pay) {
    return Saga.of(
        "sale", Boolean.class, plan -> plan.pointOfNoReturn().action("pay", (any, done) -> pay));
  }

  private App running(Function<Attempt, CompletionStage<String>> run) {
    return App.named("shop")
        .saga(sale(new Bank.Pay()))
        .service(Service.of("bank", Bank.class, new Bank(run)).withKeys(keys).withAccount("shop"));
  }

  private App plain(Function<Attempt, Http.Request> request) {
    return App.named("shop")
        .saga(sale(new PlainBank.Pay()))
        .service(
            Service.of("bank", PlainBank.class, new PlainBank(request))
                .withKeys(keys)
                .withAccount("shop"));
  }

  private Http.Response answer(FakeRequest request) {
    seen.add(request);
    return FakeResponse.status(seen.size() > failures ? 200 : 500);
  }

  private Sim start(App app) {
    Sim sim = Sim.of(app).keepAnswers();
    pay(sim.serve("east.test", this::answer).serve("west.test", this::answer));
    return sim;
  }

  private static void pay(Sim sim) {
    sim.start(sale(new Bank.Pay()), "s", true);
    sim.advance(Duration.ofSeconds(5));
  }

  /** The bank is well by the time that the new build runs. */
  private void upgrade(Sim sim, App app) {
    sim.upgrade(app);
    failures = 0;
    sim.advance(Duration.ofSeconds(30));
  }

  private List<String> hosts() {
    return seen.stream().map(sent -> sent.sent().uri().getHost()).toList();
  }

  private List<String> bodies() {
    return seen.stream().map(sent -> new String(sent.body(), UTF_8)).toList();
  }

  private List<String> headers(String header) {
    return seen.stream().map(sent -> sent.header(header).orElseThrow()).toList();
  }
}
