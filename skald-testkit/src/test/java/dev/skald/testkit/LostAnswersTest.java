package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

/** The test kit repeats every request, so that an action which can't be repeated shows it. */
class LostAnswersTest {
  private static final URI MAIL = URI.create("http://mail.test/");

  record Mail() {
    /** Gives the number of the attempt that was answered. */
    record Send(boolean fixedKey) implements ExternalStep<Mail, Integer> {
      @Override
      public CompletionStage<?> undo(Mail mail, Integer result, Attempt attempt) {
        throw new AssertionError("No later step can fail");
      }

      @Override
      public CompletionStage<Integer> run(Mail mail, Attempt attempt) {
        Http.Request request = Http.post(MAIL, this);
        return attempt.http(
            fixedKey ? request : request.header("Idempotency-Key", "k" + attempt.number()),
            answer -> {
              if (answer.status() != 200) {
                throw new Refusal("no such address");
              }
              return attempt.number();
            });
      }
    }

    record Search() implements Action<Mail, Integer> {
      @Override
      public CompletionStage<Integer> run(Mail mail, Attempt attempt) {
        return attempt.fetch(Http.post(MAIL, this)).thenApply(found -> attempt.number());
      }
    }
  }

  private static final Saga<Boolean, Integer> SEND =
      Saga.of(
          "send",
          Boolean.class,
          plan -> plan.step("send", (fixedKey, done) -> new Mail.Send(fixedKey)));
  private static final Saga<Boolean, Integer> SEARCH =
      Saga.of(
          "search",
          Boolean.class,
          plan -> plan.pointOfNoReturn().finish("search", (any, done) -> new Mail.Search()));

  private final List<FakeRequest> seen = new ArrayList<>();
  private int status = 200;
  private final Sim sim =
      Sim.of(
              App.named("office")
                  .saga(SEND)
                  .saga(SEARCH)
                  .service(
                      Service.of("mail", Mail.class, new Mail())
                          .withKeyLifetime(Duration.ofHours(3))))
          .serve(
              "mail.test",
              request -> {
                seen.add(request);
                return FakeResponse.status(status);
              });

  @Test
  void anActionIsRepeatedThoughItsFakeAnswersOnce() {
    assertThat(sim.start(SEND, "s", true).result(Integer.class)).isEqualTo(2);
    assertThat(seen).hasSize(1);
  }

  @Test
  void oneThatCannotBeRepeatedStalls() {
    sim.start(SEND, "s", false);
    sim.advance(Duration.ofSeconds(5));

    assertThat(sim.stalled()).singleElement().asString().contains("has one effect");
  }

  @Test
  void unlessTheTestKeepsAnswers() {
    assertThat(sim.keepAnswers().start(SEND, "s", false).result(Integer.class)).isEqualTo(1);
  }

  @Test
  void aLookUpLosesNothing() {
    assertThat(sim.start(SEARCH, "s", true).result(Integer.class)).isEqualTo(1);
  }

  @Test
  void norDoesARefusal() {
    status = 400;
    SagaRun<Integer> run = sim.start(SEND, "s", true);
    run.await();

    assertThat(run.reason()).contains("no such address");
    assertThat(seen).hasSize(1);
  }
}
