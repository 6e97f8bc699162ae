package dev.skald.testkit;

import static java.util.stream.Collectors.toMap;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Recurrence;
import dev.skald.api.RetryLater;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;

/** An object that makes whichever mistake it is asked to. */
record Clumsy(Map<String, Integer> tags) {
  private static final Keyed<String> NOTES = new Keyed<>("notes", String.class);
  private static final Saga<Clumsy, Boolean> WAIT =
      Saga.of(
          "wait", Clumsy.class, plan -> plan.awaitSignal("go", Boolean.class, Duration.ofDays(1)));

  static App app(Flaky flaky) {
    return App.named("clumsy")
        .object("clumsy", new Clumsy(Map.of()))
        .saga(WAIT)
        .saga(
            Saga.of(
                "echo",
                String.class,
                plan -> plan.awaitSignal("say", String.class, Duration.ofDays(1))))
        .service(Service.of("flaky", Flaky.class, flaky).withKeyLifetime(Duration.ofHours(3)));
  }

  enum Mistake {
    NONE,
    HUGE_KEY_IN_STATE,
    HUGE_KEY_IN_SAGA_INPUT,
    HUGE_CRON,
    WIDE_NAMES,
    UNPRINTABLE_EXCEPTION,
    LARGE_STATE,
    LARGE_ENTRY,
    LARGE_PAGE,
    LARGE_FAILING_SCHEDULE,
    CALL_FAILS_UNPRINTABLY,
    CALL_FAILS_WITH_NO_DELAY,
    CALL_THROWS_ITS_DELAY
  }

  @Exposed
  record Make(Mistake mistake, int number) implements Event<Clumsy> {
    @Override
    public Clumsy apply(Clumsy state, Turn<Clumsy> turn) {
      Clumsy unreadable = new Clumsy(Map.of("k".repeat(60_000), 1));
      String large = "x".repeat(1_000_000);
      switch (mistake) {
        case NONE -> {}
        case HUGE_KEY_IN_STATE -> {
          return unreadable;
        }
        case LARGE_STATE -> {
          return new Clumsy(
              IntStream.range(0, 900).boxed().collect(toMap(i -> i + "k".repeat(1000), i -> i)));
        }
        case HUGE_KEY_IN_SAGA_INPUT -> turn.start(WAIT, "w", unreadable);
        case HUGE_CRON ->
            turn.schedule(
                "s",
                Recurrence.cron("1,".repeat(2000) + "1 * * * *", ZoneOffset.UTC),
                new Fail(""));
        case WIDE_NAMES -> {
          for (int i = 0; i < 9000; i++) {
            turn.schedule("語".repeat(160) + i, Instant.parse("2100-01-01T00:00:00Z"), new Fail(""));
          }
        }
        case UNPRINTABLE_EXCEPTION -> throw new Unprintable();
        case LARGE_ENTRY -> turn.put(NOTES, "n" + number, large);
        case LARGE_PAGE -> turn.page(NOTES, "", number);
        case LARGE_FAILING_SCHEDULE -> turn.schedule("s" + number, turn.now(), new Fail(large));
        case CALL_FAILS_UNPRINTABLY, CALL_FAILS_WITH_NO_DELAY, CALL_THROWS_ITS_DELAY ->
            turn.call(new Flaky.Try(mistake));
      }
      return state;
    }
  }

  record Fail(String ballast) implements Event<Clumsy> {
    @Override
    public Clumsy apply(Clumsy state, Turn<Clumsy> turn) {
      throw new IllegalStateException("it always fails");
    }
  }

  /** A service whose every attempt fails. */
  static final class Flaky {
    int attempts;

    record Try(Mistake mistake) implements Action<Flaky, Void> {
      @Override
      @SuppressWarnings("NullAway") // That is the mistake.
      public CompletionStage<Void> run(Flaky flaky, Attempt attempt) {
        flaky.attempts++;
        return switch (mistake) {
          case CALL_FAILS_UNPRINTABLY -> CompletableFuture.failedFuture(new Unprintable());
          case CALL_FAILS_WITH_NO_DELAY ->
              CompletableFuture.failedFuture(new RetryLater("busy", null));
          default -> throw new RetryLater("busy", Duration.ofMinutes(1));
        };
      }
    }
  }

  private static final class Unprintable extends RuntimeException {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new IllegalStateException("its message has a bug too");
    }
  }
}
