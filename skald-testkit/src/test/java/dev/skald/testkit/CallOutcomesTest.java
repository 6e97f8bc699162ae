package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedStage;
import static java.util.concurrent.CompletableFuture.failedStage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.port.NotSentException;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Delay;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.SecondLook;
import dev.skald.testsupport.OpenBug;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A call's outcome agrees with what became of its effect, whatever its action returns. */
class CallOutcomesTest {
  private static final URI BANK = URI.create("http://bank.test/");
  private static final Address SALE = new Address("sale", "s");

  /** A 200 that takes three seconds. */
  private static final int SLOW = -1;

  /** Its fields are the application's code. */
  static final class Bank {
    Function<Attempt, CompletionStage<String>> run = attempt -> post(attempt, "/charge");
    Function<Attempt, CompletionStage<?>> undo = attempt -> post(attempt, "/refund");
    Function<Attempt, Http.Request> last = attempt -> request(attempt, "/last");

    record Pay() implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return bank.run.apply(attempt);
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return bank.undo.apply(attempt);
      }
    }

    record PassOn() implements Action<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return attempt.then(new Last());
      }
    }

    record Receipt(String charge) implements Action<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return attempt.harmless(post(attempt, "/receipt")).exceptionally(failure -> charge);
      }
    }

    /** It takes whatever is not a refusal for success. */
    record Last() implements HttpAction<Bank, String> {
      @Override
      public Http.Request request(Bank bank, Attempt attempt) {
        return bank.last.apply(attempt);
      }

      @Override
      public String read(Http.Response answer) throws Refusal {
        return answer.status() < 500 ? outcome(answer) : "done";
      }
    }
  }

  /** A sale that is not kept is undone after its payment. */
  private static final Saga<Boolean, String> PLAN =
      Saga.of(
          "sale",
          Boolean.class,
          plan -> {
            plan.deadline(Duration.ofHours(1));
            var paid =
                plan.step("pay", (kept, done) -> new Bank.Pay())
                    .retryRefusals(Duration.ofMillis(100));
            plan.require("kept", (kept, done) -> kept, "it was sent back");
            return paid;
          });

  private final Bank bank = new Bank();
  private final Cluster cluster =
      new Cluster(
          App.named("shop")
              .saga(PLAN)
              .service(
                  Service.of("bank", Bank.class, bank)
                      .withAccount("shop")
                      .withKeys(KeyPolicy.STRIPE.withCredentialParameters("nonce"))),
          new Layout(1, 1, 1, Settings.DEFAULT),
          1,
          null);

  /** Each path's answers in turn, of which the last is kept. Any other path gets 200. */
  private final Map<String, List<Integer>> scripts = new HashMap<>();

  /** The path of every request that was applied, by its key. */
  private final Map<String, String> applied = new LinkedHashMap<>();

  /** The path of every request that arrived. */
  private final List<String> seen = new ArrayList<>();

  @BeforeEach
  void open() {
    cluster.outside().serve("bank.test", request -> answer(new FakeRequest(request)));
    cluster.time().runUntil(cluster::healthy, 60_000);
  }

  private CompletionStage<Http.Response> answer(FakeRequest request) {
    seen.add(request.path());
    List<Integer> script = scripts.getOrDefault(request.path(), List.of(200));
    int status = script.size() > 1 ? script.removeFirst() : script.getFirst();
    if (status == 200 || status == SLOW) {
      request.header("Idempotency-Key").ifPresent(key -> applied.put(key, request.path()));
    }
    return status == SLOW
        ? after(3000).thenApply(late -> FakeResponse.status(200))
        : completedStage(FakeResponse.status(status));
  }

  @ParameterizedTest
  @ValueSource(strings = {"no reader", "careless reader", "caught", "successor"})
  void anUndoIsRepeatedUntilItsRequestSucceeds(String style) {
    answers("/refund", 503, 200);
    bank.last = attempt -> request(attempt, "/refund");
    bank.undo =
        attempt ->
            switch (style) {
              case "no reader" -> attempt.http(request(attempt, "/refund"));
              case "careless reader" -> attempt.http(request(attempt, "/refund"), answer -> "done");
              case "caught" -> post(attempt, "/refund").exceptionally(failure -> "done");
              default -> attempt.then(new Bank.Last());
            };

    assertThat(sell(false)).isEqualTo("compensated");
    assertThat(applied.values()).containsExactly("/charge", "/refund");
  }

  @ParameterizedTest
  @ValueSource(strings = {"no reader", "caught", "not awaited", "skipped", "blocking"})
  void anUndoThatHasNotSucceededIsListed(String style) {
    answers("/refund", style.equals("skipped") ? 500 : 400);
    bank.undo =
        attempt ->
            switch (style) {
              case "no reader" -> attempt.http(request(attempt, "/refund"));
              case "caught" -> post(attempt, "/refund").exceptionally(failure -> "done");
              case "not awaited" -> completedStage(post(attempt, "/refund"));
              case "skipped" ->
                  attempt.number() == 1 ? post(attempt, "/refund") : completedStage("done");
              default -> failingWork(attempt).exceptionally(failure -> "done");
            };

    assertThat(sell(false)).isEqualTo("compensating");
    assertThat(stalled().toString()).contains("undo of pay", "result");
  }

  @ParameterizedTest
  @CsvSource({"/charge-again,compensating", "/refund,compensated"})
  void noRequestTakesThePlaceOfOneThatWasNeverBuilt(String second, String status) {
    answers("/token", 503, 200);
    bank.undo =
        attempt -> {
          CompletionStage<Http.Request> refund =
              attempt
                  .http(Http.get(BANK.resolve("/token")), CallOutcomesTest::outcome)
                  .thenApply(token -> request(attempt, "/refund"));
          CompletionStage<String> sent = attempt.http(refund, CallOutcomesTest::outcome);
          return second.equals("/refund")
              ? sent.exceptionallyCompose(failure -> post(attempt, second))
              : sent.exceptionally(failure -> "").thenCompose(done -> post(attempt, second));
        };

    assertThat(sell(false)).isEqualTo(status);
    assertThat(applied.values()).containsExactly("/charge", "/refund");
  }

  @Test
  void aReaderMayAcceptAnAnswerThatSaysThereIsNothingToUndo() {
    answers("/refund", 404);
    bank.undo = attempt -> attempt.http(request(attempt, "/refund"), Http.Response::status);

    assertThat(sell(false)).isEqualTo("compensated");
  }

  @Test
  void anActionMaySucceedWithoutAHarmlessRequest() {
    answers("/receipt", 503);
    bank.run =
        attempt -> post(attempt, "/charge").thenCompose(id -> attempt.then(new Bank.Receipt(id)));

    assertThat(sell(true)).isEqualTo("completed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "request",
        "same request",
        "blocking call",
        "after blocking",
        "two blocking calls",
        "after harmless",
        "after a decline",
        "after a failure",
        "at once",
        "while open",
        "built later",
        "caught"
      })
  void aSecondEffectNeverLeavesAndItsCallIsListedWithTheFirst(String style) {
    List<String> made = new ArrayList<>();
    answers(
        "/charge",
        style.equals("after a decline") ? 402 : style.equals("after a failure") ? 503 : SLOW);
    bank.run = attempt -> twoEffects(attempt, style, made);
    sell(true);
    restart();

    boolean blocks = style.equals("after blocking") || style.equals("two blocking calls");
    assertThat(status()).isEqualTo("running");
    assertThat(seen).isSubsetOf("/charge");
    assertThat(made).isSubsetOf("first");
    assertThat(blocks ? made : seen).isNotEmpty();
    assertThat(stalled().toString())
        .contains("has one effect", "attempt.then(next)")
        .contains(blocks ? "The first is a blocking call" : "The first is POST /charge under");
  }

  private CompletionStage<String> twoEffects(Attempt attempt, String style, List<String> made) {
    Function<String, CompletionStage<String>> block =
        name -> attempt.blocking(() -> "" + made.add(name));
    Function<String, CompletionStage<String>> spare = any -> post(attempt, "/spare");
    if (style.equals("after blocking") || style.equals("two blocking calls")) {
      return block
          .apply("first")
          .thenCompose(style.equals("after blocking") ? spare : any -> block.apply("second"));
    }
    CompletionStage<String> first = post(attempt, "/charge");
    return switch (style) {
      case "request" -> first.thenCompose(spare);
      case "same request" -> first.thenCompose(any -> post(attempt, "/charge"));
      case "blocking call" -> first.thenCompose(any -> block.apply("second"));
      case "after harmless" -> attempt.harmless(first).thenCompose(spare);
      case "at once" -> first.thenCombine(spare.apply(""), String::concat);
      case "while open" -> first.thenCombine(after(500).thenCompose(spare), String::concat);
      case "built later" ->
          first.thenCompose(
              any -> attempt.http(completedStage(request(attempt, "/spare")), answer -> "done"));
      case "caught" -> first.thenCompose(spare).exceptionally(failure -> "done");
      default -> first.exceptionallyCompose(failure -> spare.apply(""));
    };
  }

  @Test
  void itGoesOnUnderItsKeyOnceADeployHasMadeAChainOfIt() {
    bank.run = attempt -> post(attempt, "/charge").thenCompose(id -> post(attempt, "/last"));
    assertThat(sell(true)).isEqualTo("running");
    bank.run = attempt -> post(attempt, "/charge").thenCompose(id -> attempt.then(new Bank.Last()));
    restart();

    assertThat(status()).isEqualTo("completed");
    assertThat(applied.values()).containsExactly("/charge", "/last");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherAttemptMayNotMakeTheOtherKindOfEffect(boolean requestFirst) {
    List<String> made = new ArrayList<>();
    answers("/charge", 500);
    bank.run =
        attempt ->
            (attempt.number() == 1) == requestFirst
                ? post(attempt, "/charge")
                : attempt.blocking(
                    () -> {
                      made.add("work");
                      throw new IOException("reset");
                    });

    assertThat(sell(true)).isEqualTo("running");
    assertThat(seen.size() + made.size()).isOne();
    assertThat(stalled().toString()).contains("has one effect");
  }

  @Test
  void lookUpsOfEitherKindMayComeBeforeBesideAndAfterTheEffect() {
    answers("/charge", SLOW);
    bank.run =
        attempt ->
            attempt
                .fetch(() -> "price")
                .thenCompose(
                    price ->
                        post(attempt, "/charge")
                            .thenCombine(attempt.fetch(Http.get(BANK)), (id, found) -> id))
                .thenCompose(id -> attempt.fetch(() -> "stock"))
                .thenCompose(stock -> attempt.then(new Bank.Last()));

    assertThat(sell(true)).isEqualTo("completed");
    assertThat(applied.values()).containsExactly("/charge", "/last");
  }

  @Test
  void aLookUpIsHeardWhileTheRequestIsOpen() {
    answers("/charge", SLOW);
    List<Boolean> answered = new ArrayList<>();
    bank.run =
        attempt -> {
          CompletableFuture<String> charge = post(attempt, "/charge").toCompletableFuture();
          return attempt
              .fetch(Http.get(BANK))
              .thenApply(found -> answered.add(charge.isDone()))
              .thenCompose(heard -> charge);
        };

    assertThat(sell(true)).isEqualTo("completed");
    assertThat(answered).containsExactly(false);
  }

  @Test
  void aPlainDeclineIsBelievedAfterFailedLogins() {
    assertThat(declinedAfterFailedLogin(false)).isEqualTo("compensated");
  }

  @Test
  void butNotOneFromTheActionsOwnClient() {
    answers("/confirm", 503);
    bank.run =
        attempt ->
            attempt.number() == 1
                ? attempt.http(Http.get(BANK.resolve("/confirm")), CallOutcomesTest::outcome)
                : failedStage(new Refusal("its own client was turned away"));

    assertThat(sell(true)).isEqualTo("running");
    assertThat(stalled().toString()).contains("an earlier attempt may have been applied");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfARequestHasLeftBeforeOrSince(boolean before) {
    answers("/token", before ? 200 : 503, before ? 503 : 200, 200);
    answers("/charge", 500, 400);
    bank.run = this::logInAndCharge;

    assertThat(sell(true)).isEqualTo("running");
    assertThat(stalled().toString()).contains("an earlier attempt may have been applied");
  }

  private CompletionStage<String> logInAndCharge(Attempt attempt) {
    return attempt
        .http(Http.get(BANK.resolve("/token")), CallOutcomesTest::outcome)
        .thenCompose(token -> post(attempt, "/charge"));
  }

  /** The build that failed to log in may have had a client of its own. */
  @Test
  void aPlainDeclineShouldBeBelievedThoughTheLeaderHasChangedSinceTheLogin() {
    answers("/token", 503);
    answers("/charge", 400);
    bank.run = this::logInAndCharge;
    sell(true);
    answers("/token", 200);
    restart();
    String status = status();

    OpenBug.expect(
        "a plain decline stalls after a failed login under another leader",
        () -> assertThat(status).isEqualTo("compensated"),
        () -> assertThat(status).isEqualTo("running"));
  }

  @Test
  void aFailedLoginPutsNothingInDoubtOnceTheEffectHasBeenAskedFor() {
    assertThat(declinedAfterFailedLogin(true)).isEqualTo("compensated");
  }

  private String declinedAfterFailedLogin(boolean asks) {
    answers("/token", 503, 503, 200);
    answers("/charge", 400);
    bank.run =
        attempt -> {
          CompletionStage<Http.Request> charge =
              attempt
                  .http(Http.get(BANK.resolve("/token")), CallOutcomesTest::outcome)
                  .thenApply(token -> request(attempt, "/charge"));
          return asks
              ? attempt.http(charge, CallOutcomesTest::outcome).thenApply(String::strip)
              : charge.thenCompose(built -> attempt.http(built, CallOutcomesTest::outcome));
        };
    return sell(true);
  }

  @Test
  void norDoesItClearAnEarlierAttemptsDoubt() {
    answers("/token", 200, 503, 200);
    answers("/charge", 500, 400);
    bank.run =
        attempt ->
            attempt.http(
                attempt
                    .http(Http.get(BANK.resolve("/token")), CallOutcomesTest::outcome)
                    .thenApply(token -> request(attempt, "/charge")),
                CallOutcomesTest::outcome);

    assertThat(sell(true)).isEqualTo("running");
    assertThat(stalled().toString()).contains("an earlier attempt may have been applied");
  }

  @ParameterizedTest
  @CsvSource({"successor,400", "successor,402", "third,402", "blocking,402"})
  void aCallIsNotRefusedWhileAPartOfItStands(String style, int refusal) {
    answers("/last", refusal);
    bank.run =
        attempt -> {
          CompletionStage<String> charged =
              style.equals("blocking")
                  ? attempt.blocking(
                      () -> applied.merge(attempt.idempotencyKey(), "/charge", (was, now) -> was))
                  : post(attempt, "/charge");
          return switch (style) {
            case "third" -> charged.thenCompose(id -> attempt.then(new Bank.PassOn()));
            default -> charged.thenCompose(id -> attempt.then(new Bank.Last()));
          };
        };
    sell(false);
    restart();

    assertThat(status()).isEqualTo("running");
    assertThat(stalled().toString()).contains("undo that part by hand");
    answers("/last", 200);
    ask(new Request.Retry(SALE));
    assertThat(status()).isEqualTo("compensated");
    assertThat(applied.values()).containsExactly("/charge", "/last", "/refund");
  }

  @ParameterizedTest
  @ValueSource(strings = {"look-up", "harmless", "second card"})
  void aDeclineThatLeavesNothingNeedsNoOperatorEvenAfterARestart(String style) {
    answers("/charge", 402);
    answers("/last", 503);
    bank.run =
        attempt -> {
          CompletionStage<?> first =
              switch (style) {
                case "look-up" -> attempt.fetch(Http.post(BANK, "who"));
                case "harmless" -> attempt.harmless(post(attempt, "/register"));
                default -> post(attempt, "/charge").exceptionally(declined -> "");
              };
          return first.thenCompose(any -> attempt.then(new Bank.Last()));
        };
    sell(true);
    restart();
    answers("/last", 402);
    ask(new Request.Retry(SALE));

    assertThat(status()).isEqualTo("compensated");
    assertThat(stalled()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false,200", "true,200", "true,303", "true,404"})
  void anActionMayNotRefuseOnceItsRequestHasSucceeded(boolean reader, int answer) {
    answers("/charge", answer);
    bank.run =
        attempt -> {
          Http.Request charge = request(attempt, "/charge");
          return (reader ? attempt.http(charge, any -> any) : attempt.http(charge))
              .thenCompose(any -> failedStage(Refusal.keyChecked("declined")));
        };

    assertThat(sell(true)).isEqualTo("running");
    assertThat(stalled().toString()).contains("has been applied", "decline from the reader");
  }

  @Test
  void norWhileItIsOpen() {
    answers("/charge", SLOW);
    bank.run =
        attempt ->
            post(attempt, "/charge")
                .applyToEither(
                    after(500).thenCompose(late -> failedStage(Refusal.keyChecked("too slow"))),
                    id -> id);

    assertThat(sell(true)).isEqualTo("running");
    assertThat(stalled().toString()).contains("still open");
  }

  @Test
  void aRefusedRequestThatMustBeAppliedKeepsItsBodyEvenThroughAnOutage() {
    List<String> bodies = new ArrayList<>();
    cluster
        .outside()
        .serve(
            "refunds.test",
            request -> {
              bodies.add(new String((byte[]) requireNonNull(request.body()), UTF_8));
              return bodies.size() == 2
                  ? failedStage(new NotSentException("the connection was refused", null))
                  : completedStage(FakeResponse.status(bodies.size() == 1 ? 400 : 200));
            });
    bank.undo = attempt -> attempt.then(new Bank.Last());
    bank.last = attempt -> Http.post(URI.create("http://refunds.test/"), attempt.number());

    assertThat(sell(false)).isEqualTo("compensated");
    assertThat(bodies).containsExactly("1", "1", "1");
  }

  @Test
  void anOperatorMustSayThatWhatCameBeforeARefusedSuccessorIsUndone() {
    answers("/last", 400);
    bank.run = attempt -> post(attempt, "/charge").thenCompose(id -> attempt.then(new Bank.Last()));
    sell(true);
    answers("/last", 503);
    cluster.time().runFor(60_000);
    assertThat(resolve(Map.of("applied", false, "repeat", true)).body())
        .asString(UTF_8)
        .contains("only its last action");
    ask(new Request.Cancel(SALE, "", true));

    assertThat(resolve(Map.of("applied", false)).body()).asString(UTF_8).contains("--undone");
    assertThat(status()).isEqualTo("compensating");
    resolve(Map.of("applied", false, "undone", true));
    assertThat(status()).isEqualTo("compensated");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFindingFromBeforeAHandOverIsNotRecorded(boolean undone) {
    answers("/charge", 503);
    bank.run = attempt -> post(attempt, "/charge").thenCompose(id -> attempt.then(new Bank.Last()));
    bank.last = attempt -> Http.post(URI.create("http://unreachable.test/"), 1);
    sell(true);
    String call = stalled().at("/0/call").asString();
    Response stopped = ask(new Request.Resolve(SALE, call, Json.write(Map.of("applied", false))));
    answers("/charge", 200);
    ask(new Request.Retry(SALE));
    cluster.time().runFor(5000);

    Request stale =
        new Request.Resolve(SALE, call, Json.write(Map.of("applied", false, "undone", undone)));
    assertThat(ask(SecondLook.confirming(stale, stopped)).status()).isEqualTo(409);
  }

  @Test
  void anActionThatIsBegunOffTheLoopCanHandOverAfterAFailure() {
    answers("/who", 503, 503, 503, 503, 503, 503, 503, 503, 200);
    bank.run =
        attempt -> {
          Delay.thisTurn(15_000);
          return attempt
              .http(Http.get(BANK.resolve("/who")), CallOutcomesTest::outcome)
              .thenCompose(found -> attempt.then(new Bank.Last()));
        };
    sell(true);
    cluster.time().runFor(60_000);

    assertThat(status()).isEqualTo("completed");
  }

  /** The fallback comes while the charge is open or, after a pause, once it has been applied. */
  @ParameterizedTest
  @MethodSource("waysToGiveUp")
  void aSpareCardIsNotChargedBesideARequestThatTheActionGaveUpOn(
      String style, long pause, boolean handsOver) {
    answers("/charge", SLOW, 200);
    bank.run =
        attempt -> {
          CompletableFuture<String> charge = post(attempt, "/charge").toCompletableFuture();
          return (attempt.number() > 1 ? charge : impatient(attempt, charge, style))
              .exceptionallyCompose(
                  late ->
                      after(pause)
                          .thenCompose(over -> attempt.fetch(Http.get(BANK)))
                          .thenCompose(
                              token ->
                                  handsOver
                                      ? attempt.then(new Bank.Last())
                                      : post(attempt, "/spare")));
        };

    assertThat(sell(true)).isEqualTo("completed");
    assertThat(applied.values()).containsExactly("/charge");
  }

  static Stream<Arguments> waysToGiveUp() {
    return Stream.of("own", "derived", "cancelled", "enclosing", "timer", "look-up")
        .flatMap(
            style ->
                Stream.of(
                    Arguments.of(style, 1, false),
                    Arguments.of(style, 1, true),
                    Arguments.of(style, 4000, false),
                    Arguments.of(style, 4000, true)));
  }

  /** Fails unless {@code charge} is prompt. */
  private CompletionStage<String> impatient(
      Attempt attempt, CompletableFuture<String> charge, String style) {
    CompletableFuture<String> waited =
        switch (style) {
          case "derived" -> charge.thenApply(String::strip);
          case "enclosing" -> CompletableFuture.allOf(charge).thenApply(all -> "done");
          case "timer" -> charge.applyToEither(failing(after(500)), id -> id);
          case "look-up" -> charge.applyToEither(failing(attempt.fetch(Http.get(BANK))), id -> id);
          default -> charge;
        };
    cluster
        .time()
        .afterMillis(
            1000,
            style.equals("cancelled")
                ? () -> waited.cancel(false)
                : () -> waited.completeExceptionally(new TimeoutException()));
    return waited;
  }

  private static CompletionStage<String> failing(CompletionStage<?> timer) {
    return timer.thenCompose(late -> failedStage(new TimeoutException()));
  }

  @Test
  void norByATimerThatFiresWhileTheAnswerIsBeingDelivered() {
    bank.run =
        attempt -> {
          CompletableFuture<String> charge = post(attempt, "/charge").toCompletableFuture();
          if (attempt.number() > 1) {
            return charge;
          }
          CompletableFuture<String> waited =
              charge.thenCompose(id -> new CompletableFuture<String>());
          CompletableFuture<String> unused =
              charge.whenComplete(
                  (id, failure) ->
                      CompletableFuture.runAsync(
                              () -> waited.completeExceptionally(new TimeoutException()))
                          .join());
          return waited.exceptionallyCompose(late -> attempt.then(new Bank.Last()));
        };

    assertThat(sell(true)).isEqualTo("completed");
    assertThat(applied.values()).containsExactly("/charge");
  }

  /** A thread that completes a future also runs what another has left pending on its dependents. */
  @ParameterizedTest
  @MethodSource("timedStages")
  void norByOneThatIsHeldUpBetweenFiringAndRunningItsFallback(
      String style, String end, boolean looksUp) {
    CompletableFuture<String> fired = new CompletableFuture<>();
    CompletableFuture<String> resumed = new CompletableFuture<>();
    bank.run =
        attempt -> {
          CompletableFuture<String> charge = post(attempt, "/charge").toCompletableFuture();
          if (attempt.number() > 1) {
            return charge;
          }
          CompletableFuture<String> waited = waitFor(charge, style);
          CompletionStage<String> paid = orSpare(attempt, waited, looksUp);
          var unused = waited.handle((id, late) -> fired.complete("") ? resumed.join() : "");
          Thread.startVirtualThread(() -> giveUp(waited, end));
          fired.join();
          return paid;
        };
    String status = sell(true);
    resumed.complete("");

    assertThat(applied.values()).containsExactly("/charge");
    assertThat(status).isEqualTo("completed");
  }

  static Stream<Arguments> timedStages() {
    return Stream.of("derived", "copy", "allOf", "either", "bridge", "composed bridge")
        .flatMap(
            style ->
                Stream.of("orTimeout", "completeOnTimeout", "cancel", "completeAsync", "obtrude")
                    .flatMap(
                        end ->
                            Stream.of(
                                Arguments.of(style, end, false), Arguments.of(style, end, true))));
  }

  private static CompletableFuture<String> waitFor(CompletableFuture<String> charge, String style) {
    CompletableFuture<String> own = new CompletableFuture<>();
    return switch (style) {
      case "derived" -> charge.thenApply(String::strip);
      case "copy" -> charge.copy();
      case "allOf" -> CompletableFuture.allOf(charge).thenApply(all -> "done");
      case "either" -> charge.applyToEither(own, id -> id);
      case "bridge" -> {
        var unused = charge.handle((id, failure) -> own.complete(id));
        yield own;
      }
      default -> {
        var unused = charge.thenCompose(id -> own.complete(id) ? own : charge);
        yield own;
      }
    };
  }

  private static void giveUp(CompletableFuture<String> waited, String end) {
    switch (end) {
      case "orTimeout" -> waited.completeExceptionally(new TimeoutException());
      case "completeOnTimeout" -> waited.complete("late");
      case "cancel" -> waited.cancel(false);
      case "obtrude" -> waited.obtrudeValue("late");
      default -> {
        var unused = waited.completeAsync(() -> "late", Runnable::run);
      }
    }
  }

  private static CompletionStage<String> orSpare(
      Attempt attempt, CompletionStage<String> waited, boolean looksUp) {
    return waited
        .exceptionally(late -> "late")
        .thenCompose(
            id -> {
              if (!id.equals("late")) {
                return completedStage(id);
              }
              return looksUp
                  ? attempt
                      .fetch(Http.get(BANK))
                      .thenCompose(token -> attempt.then(new Bank.Last()))
                  : attempt.then(new Bank.Last());
            });
  }

  /** Nothing is held here: a real thread gives up just as the reader returns. */
  @ParameterizedTest
  @ValueSource(strings = {"derived", "allOf", "either", "bridge"})
  void norByOneThatRacesTheAnswer(String style) {
    AtomicInteger round = new AtomicInteger();
    bank.run =
        attempt -> {
          if (attempt.number() > 1) {
            return post(attempt, "/charge");
          }
          CompletableFuture<CompletableFuture<String>> timed = new CompletableFuture<>();
          CompletableFuture<Thread> timer = new CompletableFuture<>();
          CompletableFuture<String> charge =
              attempt
                  .http(
                      request(attempt, "/charge"),
                      answer -> {
                        timer.complete(race(timed.join(), round.incrementAndGet()));
                        return outcome(answer);
                      })
                  .toCompletableFuture();
          // The simulated loop must not go on while the other thread may still call it.
          var unused = charge.thenRun(() -> join(timer.join()));
          timed.complete(waitFor(charge, style));
          return orSpare(attempt, timed.join(), false).thenCombine(after(500), (id, over) -> id);
        };
    for (int sale = 0; sale < 300; sale++) {
      ask(Request.start("sale", "s" + sale, Json.write(true), 0));
    }
    cluster.time().runFor(60_000);

    assertThat(applied.values()).hasSize(300).containsOnly("/charge");
  }

  private static Thread race(CompletableFuture<String> waited, int round) {
    AtomicInteger ready = new AtomicInteger();
    Thread timer =
        Thread.ofPlatform()
            .start(
                () -> {
                  meet(ready, round % 20);
                  giveUp(waited, "completeOnTimeout");
                });
    meet(ready, 0);
    return timer;
  }

  private static void meet(AtomicInteger ready, int spins) {
    ready.incrementAndGet();
    while (ready.get() < 2) {
      Thread.onSpinWait();
    }
    for (int spin = 0; spin < spins * 10; spin++) {
      Thread.onSpinWait();
    }
  }

  private static void join(Thread thread) {
    try {
      thread.join();
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException(interrupted);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mapped",
        "handled",
        "logged",
        "token",
        "resent",
        "confirmed",
        "combined",
        "paused",
        "warned",
        "timed"
      })
  void aChainThatWaitsForItsEffectHandsOverAtTheFirstAttempt(String style) {
    answers("/charge", style.equals("resent") ? 401 : SLOW, 200);
    AtomicInteger attempts = new AtomicInteger();
    bank.run =
        attempt -> {
          attempts.incrementAndGet();
          Function<Object, CompletionStage<String>> charge = any -> post(attempt, "/charge");
          Function<Object, CompletionStage<String>> next = any -> attempt.then(new Bank.Last());
          Function<Object, CompletionStage<Http.Response>> look =
              any -> attempt.fetch(Http.get(BANK));
          return switch (style) {
            case "mapped" -> charge.apply("").thenApply(String::strip).thenCompose(next);
            case "handled" ->
                charge
                    .apply("")
                    .handle((id, failure) -> next.apply(id))
                    .thenCompose(stage -> stage);
            case "logged" ->
                charge
                    .apply("")
                    .whenComplete((id, failure) -> {})
                    .thenAccept(id -> {})
                    .thenRun(() -> {})
                    .thenCompose(next);
            case "token" -> look.apply("").thenCompose(charge).thenCompose(next);
            case "resent" -> charge.apply("").exceptionallyCompose(charge::apply).thenCompose(next);
            case "confirmed" ->
                charge
                    .apply("")
                    .thenCompose(id -> look.apply(id).thenCompose(next).thenApply(same -> same));
            case "combined" ->
                look.apply("").thenCombine(charge.apply(""), (found, id) -> id).thenCompose(next);
            case "paused" -> charge.apply("").thenCompose(id -> after(100)).thenCompose(next);
            case "warned" -> {
              CompletableFuture<String> charged = charge.apply("").toCompletableFuture();
              var unused = impatient(attempt, charged, "derived");
              yield charged.thenCompose(next);
            }
            default ->
                charge
                    .apply("")
                    .toCompletableFuture()
                    .copy()
                    .orTimeout(1, TimeUnit.HOURS)
                    .thenCompose(next);
          };
        };

    assertThat(sell(true)).isEqualTo("completed");
    assertThat(applied.values()).containsExactly("/charge", "/last");
    assertThat(attempts).hasValue(1);
  }

  /** No timer fires, so a test sees what a node would. The last is the mend for the one before. */
  @ParameterizedTest
  @CsvSource({
    "allOf,false",
    "either,false",
    "bridge,false",
    "token afterwards,false",
    "cached token,false",
    "nested,true"
  })
  void aStageThatSkaldCannotFollowNeverHandsOver(String style, boolean handsOver) {
    bank.run =
        attempt -> {
          Function<String, CompletionStage<String>> charge = token -> post(attempt, "/charge");
          Function<String, CompletionStage<String>> next = id -> attempt.then(new Bank.Last());
          return switch (style) {
            case "token afterwards" ->
                charge.apply("").thenCompose(id -> completedStage("t").thenCompose(next));
            case "cached token" -> completedStage("t").thenCompose(charge).thenCompose(next);
            case "nested" ->
                completedStage("t").thenCompose(t -> charge.apply(t).thenCompose(next));
            default -> waitFor(charge.apply("").toCompletableFuture(), style).thenCompose(next);
          };
        };
    sell(true);
    cluster.time().runFor(600_000);

    assertThat(applied).hasSize(handsOver ? 2 : 1);
    assertThat(stalled().toString().contains("Chain to the stage of attempt.http"))
        .isEqualTo(!handsOver);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nested", "request as a stage"})
  void aChainThatACachedTokenHasStalledGoesOnUnderItsKeyOnceMended(String mend) {
    CompletionStage<String> token = completedStage("t");
    bank.run =
        attempt ->
            token
                .thenCompose(t -> post(attempt, "/charge"))
                .thenCompose(id -> attempt.then(new Bank.Last()));
    String status = sell(true);
    OpenBug.expect(
        "a sound hand-over from a stage that the attempt did not give stalls",
        () -> assertThat(status).isEqualTo("completed"),
        () -> {
          assertThat(status).isEqualTo("running");
          assertThat(stalled().toString()).contains("Chain to the stage of attempt.http");
        });

    bank.run =
        attempt -> {
          Function<String, CompletionStage<String>> next = id -> attempt.then(new Bank.Last());
          return mend.equals("nested")
              ? token.thenCompose(t -> post(attempt, "/charge").thenCompose(next))
              : attempt
                  .http(
                      token.thenApply(t -> request(attempt, "/charge")), CallOutcomesTest::outcome)
                  .thenCompose(next);
        };
    restart();

    assertThat(status()).isEqualTo("completed");
    assertThat(applied.values()).containsExactly("/charge", "/last");
  }

  /** The recipe for PayPal in the manual of 0.5.0 has this shape once its token is kept. */
  @Test
  void aHarmlessEffectHandsOverAfterACachedToken() {
    bank.run =
        attempt ->
            completedStage("t")
                .thenCompose(
                    t ->
                        attempt.harmless(
                            attempt.http(request(attempt, "/charge"), CallOutcomesTest::outcome)))
                .thenCompose(id -> attempt.then(new Bank.Last()));

    assertThat(sell(true)).isEqualTo("completed");
    assertThat(applied.values()).containsExactly("/charge", "/last");
  }

  @ParameterizedTest
  @ValueSource(strings = {"before", "beside", "as a fallback"})
  void aCallStaysInDoubtIfAClientOfItsOwnMayHaveActedBesideAnUnsentRequest(String when) {
    Http.Request unsent = Http.post(URI.create("http://unreachable.test/"), 1);
    bank.run =
        attempt -> {
          Function<Object, CompletionStage<String>> send =
              any -> attempt.http(unsent, CallOutcomesTest::outcome);
          return switch (when) {
            case "before" -> after(5).thenCompose(send);
            case "beside" -> after(5).thenCombine(send.apply(""), String::concat);
            default -> send.apply("").exceptionallyCompose(down -> failing(after(5)));
          };
        };
    sell(true);
    ask(new Request.Cancel(SALE, "", true));
    cluster.time().runFor(30_000);

    assertThat(status()).isEqualTo("compensating");
  }

  @Test
  void norBesideBlockingWorkThatFailed() {
    bank.run =
        attempt -> failingWork(attempt).exceptionallyCompose(failure -> post(attempt, "/spare"));

    assertThat(sell(true)).isEqualTo("running");
    assertThat(applied).isEmpty();
  }

  @Test
  void aResultThatTookThePlaceOfAnAnswerIsNotAcceptedOnceThatHasCome() {
    answers("/charge", SLOW, 200);
    bank.run =
        attempt -> {
          CompletableFuture<String> charge = post(attempt, "/charge").toCompletableFuture();
          cluster.time().afterMillis(1000, () -> charge.complete("not charged"));
          return charge.thenCombine(after(3500), String::concat);
        };
    sell(true);

    assertThat(ask(Request.inspect("sale", "s")).body())
        .asString(UTF_8)
        .contains("completed")
        .doesNotContain("not charged");
  }

  /** The sale, if its action lets a timer end a stage before the charge's answer, and goes on. */
  private String saleWithTimer(
      UnaryOperator<CompletableFuture<String>> timedOf,
      BinaryOperator<CompletableFuture<String>> resultOf) {
    answers("/charge", SLOW, 200);
    bank.run =
        attempt -> {
          CompletableFuture<String> charge = post(attempt, "/charge").toCompletableFuture();
          CompletableFuture<String> timed = timedOf.apply(charge);
          cluster.time().afterMillis(1000, () -> timed.complete("not charged"));
          return resultOf.apply(timed, charge);
        };
    assertThat(sell(true)).isEqualTo("completed");
    assertThat(applied).hasSize(1);
    return new String(ask(Request.inspect("sale", "s")).body(), UTF_8);
  }

  @Test
  void norIsOneThatTookThePlaceOfADerivedStages() {
    assertThat(
            saleWithTimer(
                charge -> charge.thenApply(String::trim),
                (timed, charge) -> timed.thenCombine(after(3500), String::concat)))
        .doesNotContain("not charged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"async", "async afterwards", "swapped", "allOf", "either"})
  void howeverItReachesTheResult(String style) {
    BinaryOperator<CompletableFuture<String>> resultOf =
        (timed, charge) ->
            switch (style) {
              case "async" -> timed.thenCombineAsync(after(3500), String::concat, Runnable::run);
              case "async afterwards" ->
                  timed
                      .thenCombine(after(3500), String::concat)
                      .thenApplyAsync(String::trim, Runnable::run);
              case "swapped" -> after(3500).thenCombine(timed, String::concat);
              case "allOf" ->
                  CompletableFuture.allOf(timed, after(3500)).thenApply(both -> timed.join());
              default ->
                  charge
                      .applyToEither(timed, first -> first)
                      .thenCombine(after(3500), String::concat);
            };

    assertThat(saleWithTimer(CompletableFuture::copy, resultOf)).doesNotContain("not charged");
  }

  @Test
  void orIfTheTimerIsOnAnAsyncStage() {
    assertThat(
            saleWithTimer(
                charge -> charge.thenApplyAsync(String::trim, Runnable::run),
                (timed, charge) -> timed.thenCombine(after(3500), String::concat)))
        .doesNotContain("not charged");
  }

  @Test
  void orOnOneThatTheJdkHasCopied() {
    assertThat(
            saleWithTimer(
                charge -> CompletableFuture.anyOf(charge).thenApply(String::valueOf),
                (timed, charge) -> timed.thenCombine(after(3500), String::concat)))
        .doesNotContain("not charged");
  }

  @Test
  void aTimerOnALookUpBarsNoResult() {
    answers("/charge", SLOW);
    bank.run =
        attempt -> {
          CompletableFuture<String> rate =
              attempt.fetch(() -> "rate").thenApply(String::trim).toCompletableFuture();
          CompletableFuture<String> charge = post(attempt, "/charge").toCompletableFuture();
          assertThat(rate.complete("no rate")).isTrue();
          return CompletableFuture.allOf(rate, charge).thenApply(both -> charge.join());
        };

    assertThat(sell(true)).isEqualTo("completed");
    assertThat(seen).containsExactly("/charge");
  }

  @Test
  void aTimerDoesNoHarmIfTheActionStillWaitsForTheAnswer() {
    saleWithTimer(CompletableFuture::copy, (timed, charge) -> timed.thenCompose(slow -> charge));

    assertThat(seen).containsExactly("/charge");
  }

  @Test
  void norShouldItIfThatWaitIsAsync() {
    String sale =
        saleWithTimer(
            CompletableFuture::copy,
            (timed, charge) -> timed.thenComposeAsync(slow -> charge, Runnable::run));

    assertThat(sale).doesNotContain("not charged");
    OpenBug.expect(
        "a sound result with no lineage is refused once a timer has fired",
        () -> assertThat(seen).containsExactly("/charge"),
        () -> assertThat(seen).containsExactly("/charge", "/charge"));
  }

  @Test
  void aTimerOnTheActionsOwnFutureShouldGiveNoResultEither() {
    String sale =
        saleWithTimer(
            charge -> CompletableFuture.completedFuture("").thenCombine(charge, String::concat),
            (timed, charge) -> timed.thenCombine(after(3500), String::concat));

    OpenBug.expect(
        "a stand-in from a future that the attempt did not give is stored",
        () -> assertThat(sale).doesNotContain("not charged"),
        () -> assertThat(sale).contains("not charged"));
  }

  @Test
  void aTimerMayEndTheWaitForWhatFollowsTheAnswer() {
    bank.run =
        attempt -> {
          CompletableFuture<String> confirmed =
              post(attempt, "/charge").thenCompose(id -> after(5000)).toCompletableFuture();
          cluster.time().afterMillis(1000, () -> confirmed.complete("pending"));
          return confirmed;
        };

    assertThat(sell(true)).isEqualTo("completed");
    assertThat(seen).containsExactly("/charge");
  }

  @ParameterizedTest
  @ValueSource(strings = {"composed", "combined", "composedAsync", "callback"})
  void aRequestCountsHoweverTheActionTakesItsAnswerAfterATimedWait(String style) {
    answers("/charge", SLOW);
    bank.run =
        attempt -> {
          CompletableFuture<String> charge = post(attempt, "/charge").toCompletableFuture();
          CompletionStage<String> warned = attempt.fetch(() -> poll(charge));
          return switch (style) {
            case "combined" -> warned.thenCombine(charge, (slow, paid) -> paid);
            case "composedAsync" -> warned.thenComposeAsync(slow -> charge, Runnable::run);
            case "callback" -> {
              CompletableFuture<String> own = new CompletableFuture<>();
              var unused = charge.thenAccept(own::complete);
              yield own;
            }
            default -> warned.thenCompose(slow -> charge);
          };
        };

    assertThat(sell(true)).isEqualTo("completed");
    assertThat(seen).containsExactly("/charge");
  }

  @ParameterizedTest
  @CsvSource({"200,completed", "400,compensated"})
  void orIfItReturnsThatStage(int answer, String status) {
    cluster
        .outside()
        .serve("bank.test", request -> after(3000).thenApply(late -> FakeResponse.status(answer)));
    bank.run =
        attempt -> {
          CompletableFuture<String> charge = post(attempt, "/charge").toCompletableFuture();
          cluster.time().afterMillis(1000, () -> poll(charge));
          return charge;
        };

    assertThat(sell(true)).isEqualTo(status);
  }

  private static String poll(CompletableFuture<String> stage) {
    try {
      return stage.get(0, TimeUnit.SECONDS);
    } catch (TimeoutException notYet) {
      return "not charged";
    } catch (InterruptedException | ExecutionException failed) {
      throw new IllegalStateException(failed);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "?merchant=a, ?merchant=b, running",
    "'', ?merchant=b, running",
    "?merchant=a, '', running",
    "?merchant=a&nonce=1, ?nonce=2&merchant=a, completed",
    "?access_token=1, ?access_token=2, completed"
  })
  void onlyCredentialsMayChangeInTheQueryOfARepeat(String first, String later, String status) {
    assertThat(
            repeatAs(
                Http.post(BANK.resolve("/last" + first), 1),
                Http.post(BANK.resolve("/last" + later), 1)))
        .isEqualTo(status);
    assertThat(applied).hasSize(status.equals("completed") ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"Stripe-Account, running", "Authorization, completed"})
  void aRepeatIsNotSentForAnotherAccount(String header, String status) {
    Http.Request request = Http.post(BANK.resolve("/last"), 1);

    assertThat(repeatAs(request.header(header, "a"), request.header(header, "b")))
        .isEqualTo(status);
  }

  private String repeatAs(Http.Request first, Http.Request later) {
    answers("/last", 504);
    bank.run = attempt -> attempt.then(new Bank.Last());
    bank.last = attempt -> first;
    sell(true);
    bank.last = attempt -> later;
    restart();
    answers("/last", 200);
    ask(new Request.Retry(SALE));
    return status();
  }

  @ParameterizedTest
  @CsvSource({"400, 200", "402, 200", "500, 409"})
  void onlyAnUndoThatWasRefusedGetsANewKeyWhereEffectsMayBeLate(int answer, int status) {
    answers("/refund", answer);
    sell(false);

    assertThat(resolve(Map.of("applied", false, "newKey", true)).status()).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource({"402, 200", "500, 409"})
  void aNewKeyThatIsAskedForDuringAnAttemptDependsOnItsEnd(int answer, int status) {
    List<String> keys = new ArrayList<>();
    answers("/refund", 402);
    sell(false);
    String call = stalled().at("/0/call").asString();
    cluster
        .outside()
        .serve(
            "bank.test",
            request -> {
              keys.add(new FakeRequest(request).header("Idempotency-Key").orElseThrow());
              return after(3000).thenApply(late -> FakeResponse.status(answer));
            });
    assertThat(cluster.time().runUntil(() -> !keys.isEmpty(), 60_000)).isTrue();

    byte[] finding = Json.write(Map.of("applied", false, "newKey", true));
    assertThat(ask(new Request.Resolve(SALE, call, finding)).status()).isEqualTo(status);
    assertThat(keys.stream().distinct()).hasSize(status == 200 ? 2 : 1);
  }

  @Test
  void anActionWithNoReaderMayFindADeclineInAnAnswerThatIsNoSuccess() {
    answers("/charge", 503, 402);
    bank.run =
        attempt ->
            attempt
                .http(request(attempt, "/charge"))
                .thenCompose(
                    answer ->
                        failedStage(
                            answer.status() == 402
                                ? Refusal.keyChecked("declined")
                                : answer.retryLater()));

    assertThat(sell(true)).isEqualTo("compensated");
  }

  @ParameterizedTest
  @CsvSource({
    "result,true,completed",
    "result,false,running",
    "successor,true,running",
    "refusal,true,running"
  })
  void anAttemptThatSkipsTheEffectCanOnlyReportWhatALookUpHasFound(
      String outcome, boolean looksUp, String status) {
    bank.run =
        attempt -> {
          if (attempt.number() == 1) {
            return failingWork(attempt);
          }
          return (looksUp ? attempt.fetch(() -> "spent") : completedStage("spent"))
              .thenCompose(
                  spent ->
                      switch (outcome) {
                        case "result" -> completedStage(spent);
                        case "successor" -> attempt.then(new Bank.Last());
                        default -> failedStage(new Refusal("it is spent"));
                      });
        };

    assertThat(sell(true)).isEqualTo(status);
    assertThat(seen).isEmpty();
  }

  /** A reader may also throw because it can't read a success. */
  @ParameterizedTest
  @CsvSource({"402,compensated", "200,running"})
  void anActionMayMakeARefusalOfItsReadersOwnExceptionAtA4xx(int answer, String status) {
    answers("/charge", answer);
    bank.run =
        attempt ->
            attempt
                .<String>http(
                    request(attempt, "/charge"),
                    any -> {
                      throw new IllegalStateException("declined");
                    })
                .exceptionallyCompose(no -> failedStage(new Refusal("no")));

    assertThat(sell(true)).isEqualTo(status);
  }

  @Test
  void butNotOfAnAnswerThatItsReaderSaysIsStillBeingProcessed() {
    answers("/charge", 202);
    bank.run =
        attempt ->
            post(attempt, "/charge")
                .exceptionallyCompose(no -> CompletableFuture.failedStage(new Refusal("no")));

    assertThat(sell(true)).isEqualTo("running");
  }

  @Test
  void aRequestMayBeDeclinedWhenItIsSentAgainAfterA401() {
    answers("/charge", 401, 402);
    bank.run =
        attempt ->
            attempt
                .http(
                    request(attempt, "/charge"),
                    got -> got.status() == 401 ? "expired" : outcome(got))
                .thenCompose(expired -> post(attempt, "/charge"))
                .exceptionallyCompose(
                    no ->
                        attempt
                            .fetch(() -> "logged")
                            .thenCompose(logged -> CompletableFuture.failedStage(no)));

    assertThat(sell(true)).isEqualTo("compensated");
  }

  @Test
  void anAnswerThatWasAcceptedDoesNotExcuseTheFailureOfItsResend() {
    answers("/charge", 401, 503, 401, 200);
    bank.run =
        attempt ->
            attempt
                .http(request(attempt, "/charge"), answer -> "expired")
                .thenCompose(expired -> attempt.http(request(attempt, "/charge")))
                .thenApply(ignored -> "paid");

    assertThat(sell(true)).isEqualTo("completed");
    assertThat(applied.values()).containsExactly("/charge");
  }

  @ParameterizedTest
  @CsvSource({"402,compensating", "400,compensating", "200,compensated"})
  void anUndoThatSendsItsRequestAgainMustSucceedInTheEnd(int last, String status) {
    answers("/refund", 202, last);
    bank.undo = attempt -> sendTwice(attempt, "/refund", "retries").exceptionally(no -> "done");

    assertThat(sell(false)).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource({
    "accepts,409,400,running",
    "retries,409,400,running",
    "no reader,409,400,running",
    "accepts,303,400,running",
    "no reader,202,400,running",
    "no reader,202,409,running",
    "retries,422,400,running",
    "retries,409,402,compensated",
    "retries,202,402,compensated",
    "no reader,409,402,compensated",
    "no reader,202,201,running",
    "no reader,409,409,running",
    "accepts,422,403,running",
    "accepts,423,403,running",
    "no reader,422,403,running",
    "accepts,412,400,running",
    "accepts,401,400,compensated",
    "retries,401,400,compensated",
    "retries,403,400,compensated",
    "retries,429,400,compensated"
  })
  void aPlainRefusalOfAResendSaysNothingOfARequestThatMayGoOn(
      String style, int first, int last, String status) {
    answers("/charge", first, last);
    bank.run = attempt -> sendTwice(attempt, "/charge", style);

    assertThat(sell(true)).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource({"401,completed", "429,completed", "409,running", "503,running"})
  void anActionMayMakeAResultOfSuchADecline(int first, String status) {
    answers("/charge", first, 400);
    bank.run = attempt -> sendTwice(attempt, "/charge", "retries").exceptionally(no -> "declined");

    assertThat(sell(true)).isEqualTo(status);
  }

  @ParameterizedTest
  @CsvSource({
    "result,400,running,0",
    "request,400,running,0",
    "successor,400,running,0",
    "result,402,completed,0",
    "request,402,running,0",
    "successor,402,completed,1"
  })
  void nothingTakesThePlaceOfARequestThatWasTakenUntilItsKeyIsDeclined(
      String fallback, int last, String status, int spares) {
    answers("/charge", 202, last);
    bank.run =
        attempt ->
            sendTwice(attempt, "/charge", "retries")
                .exceptionallyCompose(
                    no ->
                        switch (fallback) {
                          case "request" -> post(attempt, "/spare");
                          case "successor" -> attempt.then(new Bank.Last());
                          default -> completedStage("declined");
                        });

    assertThat(sell(true)).isEqualTo(status);
    assertThat(applied).hasSize(spares);
  }

  /** The style says how the first answer is read. With no reader, the second is a decline. */
  private static CompletionStage<String> sendTwice(Attempt attempt, String path, String style) {
    Http.Request request = request(attempt, path);
    return switch (style) {
      case "accepts" ->
          attempt
              .http(request, answer -> answer.status() == 400 ? outcome(answer) : "again")
              .thenCompose(again -> post(attempt, path));
      case "retries" -> post(attempt, path).exceptionallyCompose(failure -> post(attempt, path));
      default ->
          attempt
              .http(request)
              .thenCompose(first -> attempt.http(request))
              .thenCompose(
                  last ->
                      failedStage(
                          last.status() == 402 ? Refusal.keyChecked("no") : new Refusal("no")));
    };
  }

  private static String outcome(Http.Response answer) throws Refusal {
    return switch (answer.status()) {
      case 200 -> "done";
      case 400 -> throw new Refusal("bad request");
      case 402 -> throw Refusal.keyChecked("declined");
      default -> throw answer.retryLater();
    };
  }

  private static Http.Request request(Attempt attempt, String path) {
    return Http.post(BANK.resolve(path), path)
        .header("Idempotency-Key", attempt.idempotencyKey() + path);
  }

  private static CompletionStage<String> post(Attempt attempt, String path) {
    return attempt.http(request(attempt, path), CallOutcomesTest::outcome);
  }

  private static CompletionStage<String> failingWork(Attempt attempt) {
    return attempt.blocking(
        () -> {
          throw new IOException("timed out");
        });
  }

  private CompletableFuture<String> after(long millis) {
    CompletableFuture<String> timer = new CompletableFuture<>();
    cluster.time().afterMillis(millis, () -> timer.complete(""));
    return timer;
  }

  private void answers(String path, Integer... answers) {
    scripts.put(path, new ArrayList<>(List.of(answers)));
  }

  private String sell(boolean kept) {
    ask(new Request.Start(SALE, Json.write(kept), 0, "", ""));
    cluster.time().runFor(10_000);
    return status();
  }

  private void restart() {
    cluster.node(0).crash();
    cluster.node(0).start();
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(20_000);
  }

  private String status() {
    return Json.tree(ask(Request.inspect("sale", "s")).body()).path("status").asString();
  }

  private JsonNode stalled() {
    return Json.tree(ask(new Request.StalledCalls(SALE, "", 0)).body()).path("stalled");
  }

  private Response resolve(Map<String, ?> finding) {
    String call = stalled().at("/0/call").asString();
    return SecondLook.resolve(this::ask, new Request.Resolve(SALE, call, Json.write(finding)));
  }

  private Response ask(Request request) {
    Response answer = cluster.ask(cluster.node(0), request);
    cluster.time().runFor(1000);
    return answer;
  }
}
