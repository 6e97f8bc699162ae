package dev.skald.testkit;

import static java.util.concurrent.CompletableFuture.completedStage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An action saves what it has decided by handing its call over to a successor. */
class HandOverTest {
  private static final URI BANK = URI.create("http://bank.test/");

  /** Its fields are the application's code. */
  static final class Bank {
    Function<Attempt, CompletionStage<String>> run = attempt -> attempt.then(new Post("/charge"));
    Function<Attempt, CompletionStage<String>> undo = attempt -> attempt.then(new Post("/refund"));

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

    record Register() implements Action<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return attempt
            .harmless(post(attempt, "/register"))
            .thenCompose(id -> attempt.then(new Post("/charge")));
      }
    }

    record Post(String path) implements HttpAction<Bank, String> {
      @Override
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(BANK.resolve(path), this);
      }

      @Override
      public String read(Http.Response answer) throws Refusal {
        return Bank.read(answer);
      }
    }

    /** Posts one item, and hands over the rest. */
    record Batch(List<String> items) implements Action<Bank, String> {
      @Override
      public String callName() {
        return items.getFirst();
      }

      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        List<String> rest = items.subList(1, items.size());
        return post(attempt, items.getFirst())
            .thenCompose(id -> rest.isEmpty() ? completedStage(id) : attempt.then(new Batch(rest)));
      }
    }

    static String read(Http.Response answer) throws Refusal {
      return switch (answer.status()) {
        case 200 -> answer.json(String.class);
        case 400 -> throw new Refusal("bad request");
        case 402 -> throw Refusal.keyChecked("declined");
        default -> throw answer.retryLater();
      };
    }
  }

  record Mail() {
    record Send() implements Action<Mail, String> {
      @Override
      public CompletionStage<String> run(Mail mail, Attempt attempt) {
        return completedStage("sent");
      }
    }
  }

  private static final Saga<Boolean, String> SALE = sale(new Bank.Pay());

  /** A sale that is not kept is undone after its payment. */
  private static Saga<Boolean, String> sale(ExternalStep<?, String> pay) {
    return Saga.of(
        "sale",
        Boolean.class,
        plan -> {
          plan.deadline(Duration.ofMinutes(5));
          var paid = plan.step("pay", (kept, done) -> pay);
          plan.require("kept", (kept, done) -> kept, "it was sent back");
          return paid;
        });
  }

  // Answers that are no status.
  private static final int LOST = -1;
  private static final int UNREACHABLE = -2;

  private final Bank bank = new Bank();
  private final Sim sim =
      Sim.of(
              App.named("shop")
                  .saga(SALE)
                  .service(
                      Service.of("bank", Bank.class, bank)
                          .withKeyLifetime(Duration.ofHours(3))
                          .withAccount("shop"))
                  .service(
                      Service.of("mail", Mail.class, new Mail())
                          .withKeyLifetime(Duration.ofHours(3))))
          .serve("bank.test", this::answer);

  /** Each path's answers in turn, of which the last is kept. Any other path gets 200. */
  private final Map<String, List<Integer>> scripts = new HashMap<>();

  /** The path of every POST that has arrived, by its key. */
  private final Map<String, String> posts = new LinkedHashMap<>();

  private Http.Response answer(FakeRequest request) throws IOException {
    String path = request.path();
    if (request.method().equals("GET")) {
      return FakeResponse.status(posts.containsValue(path) ? 200 : 404);
    }
    List<Integer> script = scripts.getOrDefault(path, List.of(200));
    int answer = script.size() > 1 ? script.removeFirst() : script.getFirst();
    if (answer == UNREACHABLE) {
      throw new ConnectException();
    }
    posts.merge(
        request.header("Idempotency-Key").orElseThrow(),
        path,
        (was, now) -> was.equals(now) ? was : "two requests");
    if (answer == LOST) {
      throw new IOException("reset");
    }
    return FakeResponse.json(answer, path);
  }

  @Test
  void aCustomerIsRegisteredIfNewAndThenCharged() {
    bank.run =
        attempt ->
            isRegistered(attempt)
                .thenCompose(
                    known -> attempt.then(known ? new Bank.Post("/charge") : new Bank.Register()));

    assertThat(sim.start(SALE, "first", true).result(String.class)).isEqualTo("/charge");
    assertThat(sim.start(SALE, "second", true).result(String.class)).isEqualTo("/charge");
    assertThat(posts.values()).containsExactly("/register", "/charge", "/charge");
    assertThat(posts.keySet()).allMatch(key -> key.length() <= 26);
  }

  @Test
  void anActionThatLooksUpWhatItHasChangedStalls() {
    bank.run =
        attempt ->
            isRegistered(attempt)
                .thenCompose(known -> known ? completedStage("") : post(attempt, "/register"))
                .thenCompose(id -> attempt.then(new Bank.Post("/charge")));

    assertThat(stall()).contains("can't hand over", "look up in one action");
    assertThat(posts.values()).containsExactly("/register");
  }

  @Test
  void theFirstActionIsNeverRunAgainEvenAfterAPowerCut() {
    answers("/charge", 503);
    SagaRun<String> sale = sim.start(SALE, "s", true);
    sim.advance(Duration.ofSeconds(5));
    assertThat(sim.stalled())
        .singleElement()
        .asString()
        .contains("pay, handed over to post", posts.keySet().iterator().next());

    bank.run = attempt -> attempt.then(new Bank.Post("/another"));
    answers("/charge", 200);
    sim.restart();

    assertThat(sale.result(String.class)).isEqualTo("/charge");
    assertThat(posts.values()).containsExactly("/charge");
  }

  @Test
  void anUndoCanHandOverToo() {
    sim.start(SALE, "s", false).await();

    assertThat(posts.values()).containsExactly("/charge", "/refund");
  }

  @Test
  void aStalledCallIsNoLongerListedOnceItIsHandedOver() {
    answers("/register", 503, 503, 503, 503, 200);
    bank.run = attempt -> new Bank.Register().run(bank, attempt);

    assertThat(sim.start(SALE, "s", true).result(String.class)).isEqualTo("/charge");
    assertThat(sim.stalled()).isEmpty();
  }

  @Test
  void aCallThatHasBeenHandedOverIsFinishedAndUndoneButNeverDropped() {
    answers("/receipt", UNREACHABLE);
    bank.run =
        attempt ->
            post(attempt, "/charge").thenCompose(id -> attempt.then(new Bank.Post("/receipt")));
    SagaRun<String> sale = sim.start(SALE, "s", true);
    sim.advance(Duration.ofMinutes(10));
    answers("/receipt", 200);
    sale.await();

    assertThat(posts.values()).containsExactly("/charge", "/receipt", "/refund");
  }

  @Test
  void aSuccessorsFirstRefusalSettlesTheCallThoughAnEarlierActionWasRepeated() {
    answers("/charge", 400);
    bank.run = attempt -> new Bank.Register().run(bank, attempt);
    SagaRun<String> sale = sim.start(SALE, "s", true);
    sale.await();

    assertThat(sale.reason()).contains("bad request");
    assertThat(posts.values()).containsExactly("/register", "/charge");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 402})
  void anActionFallsBackOnAnotherOnceItsRequestIsSettled(int answer) {
    answers("/first-card", answer);
    bank.run = HandOverTest::fallBack;

    assertThat(sim.start(SALE, "s", true).result(String.class)).isEqualTo("/second-card");
  }

  @ParameterizedTest
  @ValueSource(ints = {LOST, 429, 500})
  void butNotWhileThatMayHaveBeenApplied(int answer) {
    answers("/first-card", answer, 400);
    bank.run = HandOverTest::fallBack;

    assertThat(stall()).contains("may have been applied", "bad request");
    answers("/first-card", 200);
    assertThat(sim.saga(SALE, "s").result(String.class)).isEqualTo("/first-card");
    assertThat(posts.values()).containsExactly("/first-card");
  }

  @Test
  void norBecauseItNeverLeft() {
    answers("/first-card", UNREACHABLE);
    bank.run = HandOverTest::fallBack;

    assertThat(stall()).contains("connection refused");
    assertThat(posts).isEmpty();
  }

  @Test
  void norWhileItIsStillOpen() {
    bank.run =
        attempt ->
            post(attempt, "/first-card")
                .thenCombine(attempt.then(new Bank.Post("/second-card")), (a, b) -> b);

    assertThat(stall()).contains("may have been applied");
    assertThat(posts.values()).doesNotContain("/second-card");
  }

  @Test
  void norAfterBlockingWorkHasFailed() {
    bank.run =
        attempt ->
            attempt
                .<String>blocking(
                    () -> {
                      throw new IOException("timed out");
                    })
                .exceptionallyCompose(failure -> attempt.then(new Bank.Post("/second-card")));

    assertThat(stall()).contains("until its effect is settled", "timed out");
    assertThat(posts).isEmpty();
  }

  @Test
  void norIfThisAttemptHasSkippedSuchWork() {
    bank.run =
        attempt ->
            attempt.number() > 1
                ? attempt.then(new Bank.Post("/second-card"))
                : attempt.blocking(
                    () -> {
                      throw new IOException("timed out");
                    });

    assertThat(stall()).contains("skipped an effect");
    assertThat(posts).isEmpty();
  }

  @Test
  void aBatchHandsOverTheItemsThatAreLeft() {
    List<String> items = List.of("/a", "/b", "/c");
    bank.run = attempt -> attempt.then(new Bank.Batch(items));

    assertThat(sim.start(SALE, "s", true).result(String.class)).isEqualTo("/c");
    assertThat(posts.values()).containsExactlyElementsOf(items);
  }

  @Test
  void aNameIsUsedOnce() {
    bank.run = attempt -> attempt.then(new Bank.Batch(List.of("/a", "/b", "/a")));

    assertThat(stall()).contains("callName()");
    assertThat(posts.values()).containsExactly("/a", "/b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nothingMayFollowAHandOver(boolean request) {
    bank.run =
        attempt ->
            attempt
                .then(new Bank.Post("/charge"))
                .thenCompose(id -> request ? post(attempt, "/receipt") : completedStage("paid"));

    assertThat(stall()).contains("Nothing may follow");
    assertThat(posts).isEmpty();
  }

  @Test
  void aSuccessorBelongsToTheSameService() {
    bank.run = attempt -> attempt.then(new Mail.Send());

    assertThat(stall()).contains("can't hand over to one of mail");
  }

  /** A build whose payment has no successor. */
  record NextBank() {
    record Pay() implements ExternalStep<NextBank, String> {
      @Override
      public CompletionStage<String> run(NextBank bank, Attempt attempt) {
        return post(attempt, "/pay");
      }

      @Override
      public CompletionStage<?> undo(NextBank bank, String result, Attempt attempt) {
        return post(attempt, "/refund");
      }
    }
  }

  private static App nextBuild() {
    return App.named("shop")
        .saga(sale(new NextBank.Pay()))
        .service(
            Service.of("bank", NextBank.class, new NextBank())
                .withAccount("shop")
                .withKeyLifetime(Duration.ofHours(3)));
  }

  @Test
  void aDeployIsRefusedIfItLacksASuccessorThatIsStillRunning() {
    answers("/charge", 503);
    stall();

    assertThatThrownBy(() -> sim.upgrade(nextBuild())).hasMessageContaining("post");
  }

  @Test
  void aHandOverToAnActionThatADeployRemovesWaitsForTheNewBuild() {
    answers("/charge", 503);
    Deployment deployment = sim.deploy(nextBuild());
    SagaRun<String> sale = sim.start(SALE, "s", true);
    sim.advance(Duration.ofSeconds(1));
    deployment.finish();

    assertThat(sale.result(String.class)).isEqualTo("/pay");
    assertThat(posts.values()).containsExactly("/pay");
  }

  private static CompletionStage<String> fallBack(Attempt attempt) {
    return post(attempt, "/first-card")
        .exceptionallyCompose(failure -> attempt.then(new Bank.Post("/second-card")));
  }

  private static CompletionStage<Boolean> isRegistered(Attempt attempt) {
    return attempt.http(Http.get(BANK.resolve("/register")), found -> found.status() == 200);
  }

  private static CompletionStage<String> post(Attempt attempt, String path) {
    return attempt.http(Http.post(BANK.resolve(path), path), Bank::read);
  }

  private void answers(String path, Integer... answers) {
    scripts.put(path, new ArrayList<>(List.of(answers)));
  }

  /** Starts a sale, and gives the reason for which it stalls. */
  private String stall() {
    sim.start(SALE, "s", true);
    sim.advance(Duration.ofSeconds(5));
    assertThat(sim.stalled()).hasSize(1);
    return sim.stalled().getFirst();
  }
}
