package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.Retry;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.testkit.cluster.Delay;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A retry whose blocking work asks for a new key while a saved request is left out. */
class BlockingRequestsTest {
  enum Style {
    SEQUENTIAL,
    CHAINED,
    NESTED,
    BESIDE_A_SLOW_LOOK_UP,
    NEW_KEY_FIRST,
    ASKED_ELSEWHERE,
    OVERTAKING_ELSEWHERE,
    SLOW_LOOP,
    VARYING_LOOK_UPS,
    ONE_AT_A_TIME,
    POLLING
  }

  /** The first attempt is in doubt about its one request, and the style is that of the retries. */
  record Bank() {
    record Pay(Style style) implements Action<Bank, String> {
      @Override
      public Retry retry(Retry usual) {
        return usual.withTimeout(Duration.ofSeconds(style == Style.POLLING ? 2 : 300));
      }

      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        if (attempt.number() == 1) {
          return post(attempt, "/customers", "a");
        }
        Callable<CompletionStage<String>> charge = () -> post(attempt, "/charges", "a");
        return switch (style) {
          case SEQUENTIAL -> awaiting(attempt, charge);
          case CHAINED ->
              awaiting(
                  attempt,
                  () -> lookUp(attempt).thenCompose(known -> post(attempt, "/charges", "a")));
          case NESTED -> awaiting(attempt, () -> awaiting(attempt, charge));
          case BESIDE_A_SLOW_LOOK_UP ->
              awaiting(attempt, () -> post(attempt, "/customers", "b"))
                  .thenCombine(
                      attempt
                          .blocking(() -> takeSeconds(3))
                          .thenCompose(found -> post(attempt, "/customers", "a")),
                      String::concat);
          case NEW_KEY_FIRST ->
              awaiting(
                  attempt,
                  () ->
                      post(attempt, "/customers", "b")
                          .thenCombine(post(attempt, "/customers", "a"), String::concat));
          case ASKED_ELSEWHERE -> awaited(attempt, post(attempt, "/charges", "a"));
          case OVERTAKING_ELSEWHERE ->
              awaited(
                  attempt,
                  post(attempt, "/customers", "b")
                      .thenCombine(post(attempt, "/customers", "a"), String::concat));
          case SLOW_LOOP ->
              attempt
                  .blocking(
                      () -> {
                        CompletionStage<String> first = post(attempt, "/customers", "b");
                        takeSeconds(3);
                        return first;
                      })
                  .thenCompose(
                      first -> first.thenCombine(post(attempt, "/customers", "a"), String::concat));
          case VARYING_LOOK_UPS -> {
            int odd = attempt.number() % 2;
            yield postAfter(attempt, 3 * odd, "/charges", "b")
                .thenCombine(postAfter(attempt, 3 - 3 * odd, "/charges", "c"), String::concat)
                .thenCombine(postAfter(attempt, 4, "/customers", "a"), String::concat);
          }
          case ONE_AT_A_TIME ->
              post(attempt, "/customers", "b")
                  .thenCompose(done -> post(attempt, "/customers", "a"));
          case POLLING -> pollUntil(attempt, post(attempt, "/charges", "a").toCompletableFuture());
        };
      }
    }

    /** The simulation's one thread can't wait for the stage, so the work just outlasts it. */
    private static CompletionStage<String> awaiting(
        Attempt attempt, Callable<CompletionStage<String>> ask) {
      CompletableFuture<CompletionStage<String>> asked = new CompletableFuture<>();
      attempt.blocking(
          () -> {
            asked.complete(ask.call());
            return takeSeconds(600);
          });
      return asked.thenCompose(stage -> stage);
    }

    /** As {@link #awaiting}, for a stage that another thread has asked for. */
    private static CompletionStage<String> awaited(Attempt attempt, CompletionStage<String> stage) {
      return awaiting(attempt, () -> stage);
    }

    private static CompletionStage<String> postAfter(
        Attempt attempt, int seconds, String path, String who) {
      return attempt
          .blocking(() -> takeSeconds(seconds))
          .thenCompose(found -> post(attempt, path, who));
    }

    private static CompletionStage<String> pollUntil(
        Attempt attempt, CompletableFuture<String> stage) {
      return stage.isDone()
          ? stage
          : lookUp(attempt).thenCompose(known -> pollUntil(attempt, stage));
    }

    private static CompletionStage<Http.Response> lookUp(Attempt attempt) {
      return attempt.fetch(Http.get(URI.create("http://bank.test/known")));
    }

    private static int takeSeconds(int seconds) {
      Delay.thisTurn(seconds * 1_000_000L);
      return seconds;
    }

    private static CompletionStage<String> post(Attempt attempt, String path, String who) {
      return attempt.http(
          Http.post(URI.create("http://bank.test" + path), who)
              .header("Idempotency-Key", attempt.idempotencyKey() + path + who),
          answer -> {
            if (answer.status() != 200) {
              throw answer.retryLater();
            }
            return "ok";
          });
    }
  }

  record Account(int bills) {
    @Exposed
    record Buy(Style style) implements Event<Account> {
      @Override
      public Account apply(Account account, Turn<Account> turn) {
        turn.call(new Bank.Pay(style));
        return account;
      }
    }
  }

  private static List<String> requestsOf(Style style) throws Refusal {
    List<String> paths = new ArrayList<>();
    Sim sim =
        Sim.of(
            App.named("shop")
                .object("account", new Account(0))
                .service(Service.of("bank", Bank.class, new Bank())));
    sim.serve(
        "bank.test",
        request -> {
          paths.add(request.path());
          return FakeResponse.status(paths.size() == 1 ? 502 : 200);
        });
    sim.send(new Account.Buy(style), "a");
    sim.advance(Duration.ofMinutes(1));
    return paths;
  }

  @Test
  void workThatWaitsForANewKeyDoesNotWaitOutItsTimeOut() throws Refusal {
    for (Style style : List.of(Style.SEQUENTIAL, Style.CHAINED, Style.NESTED)) {
      assertThat(requestsOf(style)).as(style.name()).containsOnlyOnce("/customers", "/charges");
    }
  }

  @Test
  void norDoesWorkThatWaitsForAnotherThreadsRequest() throws Refusal {
    assertThat(requestsOf(Style.ASKED_ELSEWHERE)).containsExactly("/customers", "/charges");
  }

  @Test
  void aNewKeyIsSentOnceTheSavedRequestsAreAskedForWhateverIsUnderWay() throws Refusal {
    assertThat(requestsOf(Style.OVERTAKING_ELSEWHERE))
        .containsExactly("/customers", "/customers", "/customers");
  }

  @Test
  void chainsThatTakeTurnsToBeQuickestDoNotStopEveryAttempt() throws Refusal {
    assertThat(requestsOf(Style.VARYING_LOOK_UPS))
        .containsExactlyInAnyOrder("/customers", "/charges", "/charges", "/customers");
  }

  @Test
  @ExpectedToFail("A new key can't be told from the saved one under another name")
  void aWorkerThatMustFinishANewItemFirstStillReachesTheSavedOne() throws Refusal {
    assertThat(requestsOf(Style.ONE_AT_A_TIME))
        .containsExactly("/customers", "/customers", "/customers");
  }

  @Test
  void anActionThatIsNeverIdleHasItsNewKeyJudgedBeforeItsTimeOut() throws Refusal {
    assertThat(requestsOf(Style.POLLING)).containsOnlyOnce("/customers", "/charges");
  }

  @Test
  void theNewKeyStillWaitsForASavedRequestThatIsAboutToBeAskedFor() throws Refusal {
    for (Style style : List.of(Style.BESIDE_A_SLOW_LOOK_UP, Style.NEW_KEY_FIRST, Style.SLOW_LOOP)) {
      assertThat(requestsOf(style))
          .as(style.name())
          .containsExactly("/customers", "/customers", "/customers");
    }
  }
}
