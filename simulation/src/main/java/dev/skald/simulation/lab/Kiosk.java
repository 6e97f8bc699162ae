package dev.skald.simulation.lab;

import dev.skald.api.Attempt;
import dev.skald.api.ExternalRead;
import dev.skald.api.ExternalStep;
import dev.skald.api.NotSent;
import dev.skald.api.Retry;
import dev.skald.api.RetryLater;
import dev.skald.api.Saga;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * A service that is called through a library of its own. A sale reads a score, which has a default,
 * and a price, which has none. It then pays by blocking code under its key.
 */
public record Kiosk(Post post) {
  public static final Duration DEADLINE = Duration.ofSeconds(3);
  public static final int SCORE = 7;
  public static final int DEFAULT_SCORE = -1;

  /** A fast clock can make a deadline a day late, and only idle time can be skipped. */
  private static final int BUSY_ATTEMPTS = 30;

  /** Its result is the score. */
  public static final Saga<Order, Integer> SAGA =
      Saga.of(
          "kiosk",
          Order.class,
          plan -> {
            plan.deadline(DEADLINE);
            var score =
                plan.read("score", (order, done) -> new Ask(order.score))
                    .within(Duration.ofMillis(400))
                    .orDefault(DEFAULT_SCORE);
            plan.step("price", (order, done) -> new Ask(order.price));
            plan.step("pay", (order, done) -> new Pay(done.id(), order.payment));
            plan.require("kept", (order, done) -> order.kept, "it was sent back");
            plan.require(
                "told",
                (order, done) -> done.get(score.fellBack()) == (done.get(score) == DEFAULT_SCORE),
                "its plan can't tell a default from an answer");
            return score;
          });

  /** How a read is answered. */
  public enum Answer {
    AT_ONCE,
    AFTER_FAILURES,
    LATE,
    NEVER,
    ONLY_FAILURES;

    public boolean comes() {
      return this != NEVER && this != ONLY_FAILURES;
    }
  }

  /** How one attempt at a payment fails. */
  public enum Mishap {
    NOT_SENT,
    ANSWER_LOST
  }

  /** The first attempts at its payment have those mishaps. */
  public record Order(Answer score, Answer price, List<Mishap> payment, boolean kept) {}

  public static String refund(String sale) {
    return sale + "-refund";
  }

  public record Ask(Answer answer) implements ExternalRead<Kiosk, Integer> {
    @Override
    public CompletionStage<Integer> run(Kiosk kiosk, Attempt attempt) {
      if (!answer.comes() && attempt.number() > BUSY_ATTEMPTS) {
        throw new RetryLater("it is still down", Duration.ofMinutes(10));
      }
      if (answer == Answer.LATE || answer == Answer.NEVER) {
        CompletableFuture<Integer> late = new CompletableFuture<>();
        if (answer == Answer.LATE) {
          Lab.time().afterMillis(390, () -> late.complete(SCORE));
        }
        return late;
      }
      boolean fails = answer != Answer.AT_ONCE && (!answer.comes() || attempt.number() < 3);
      return attempt.blocking(
          () -> {
            if (fails) {
              throw new IOException("connection reset");
            }
            return SCORE;
          });
    }

    @Override
    public Retry retry(Retry usual) {
      return usual.withTimeout(Duration.ofSeconds(2));
    }
  }

  /** Polls a payment, which is pending at first. */
  public record AwaitSettled(String reference) implements ExternalRead<Kiosk, String> {
    @Override
    public CompletionStage<String> run(Kiosk kiosk, Attempt attempt) {
      boolean pending = attempt.number() < 2;
      return attempt.blocking(
          () -> {
            if (pending) {
              throw new RetryLater(reference + " is pending", Duration.ZERO);
            }
            return reference;
          });
    }
  }

  public record Pay(String reference, List<Mishap> mishaps) implements ExternalStep<Kiosk, String> {
    @Override
    public CompletionStage<String> run(Kiosk kiosk, Attempt attempt) {
      Mishap mishap = attempt.number() <= mishaps.size() ? mishaps.get(attempt.number() - 1) : null;
      CompletionStage<String> paid =
          attempt.blockingUnderKey(
              key -> {
                if (mishap == Mishap.NOT_SENT) {
                  throw new NotSent("connection refused");
                }
                kiosk.post.take(reference, key);
                if (mishap == Mishap.ANSWER_LOST) {
                  throw new IOException("connection reset");
                }
                return reference;
              });
      return mishaps.isEmpty() ? paid : paid.thenCompose(id -> attempt.then(new AwaitSettled(id)));
    }

    @Override
    public CompletionStage<?> undo(Kiosk kiosk, String paid, Attempt attempt) {
      return attempt.blockingUnderKey(
          key -> {
            kiosk.post.take(refund(paid), key);
            return paid;
          });
    }
  }
}
