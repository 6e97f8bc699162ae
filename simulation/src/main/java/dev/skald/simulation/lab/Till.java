package dev.skald.simulation.lab;

import static java.util.concurrent.CompletableFuture.completedStage;
import static java.util.concurrent.CompletableFuture.failedStage;

import dev.skald.api.Action;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.tidewell.Payments;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * A service whose calls are chains. A payment tries a card and then a spare, and goes on to a
 * receipt. Its undo is a refund, which goes on to a credit note.
 */
public record Till(Payments payments, Post post) {
  public static final Duration DEADLINE = Duration.ofSeconds(3);

  /** Its result is the charge's id. */
  public static final Saga<Order, String> SAGA =
      Saga.of(
          "till",
          Order.class,
          plan -> {
            plan.deadline(DEADLINE);
            var paid = plan.step("pay", (order, done) -> new Pay(done.id(), order));
            plan.require("kept", (order, done) -> order.kept, "it was sent back");
            return paid;
          });

  /** How a careless build tries to charge the spare card, though the first may be charged. */
  public enum Slip {
    REQUEST_AFTER_SUCCESS,
    REQUEST_AFTER_FAILURE,
    HAND_OVER_AFTER_FAILURE,
    HAND_OVER_FROM_TIMER
  }

  /** Its payment has that slip in its first {@code slips} runs, until a build has mended it. */
  public record Order(String card, String spare, boolean kept, Slip slip, int slips) {}

  public static String receipt(String sale) {
    return sale + "-receipt";
  }

  public static String creditNote(String sale) {
    return sale + "-credit";
  }

  public record Pay(String sale, Order order) implements ExternalStep<Till, String> {
    @Override
    public CompletionStage<String> run(Till till, Attempt attempt) {
      Payments.Charge card = new Payments.Charge(Bill.reference(sale, "card"), 1, order.card);
      Spare spare =
          new Spare(sale, new Payments.Charge(Bill.reference(sale, "spare"), 1, order.spare));
      CompletionStage<String> charged = till.charge(attempt, card);
      if (Lab.strikes(sale, order.slips)) {
        return slip(till, attempt, charged, spare);
      }
      return charged
          .thenCompose(id -> attempt.then(new Letter(receipt(sale), id)))
          .exceptionallyCompose(
              failure ->
                  failure.getCause() instanceof Refusal
                      ? attempt.then(spare)
                      : failedStage(failure));
    }

    private CompletionStage<String> slip(
        Till till, Attempt attempt, CompletionStage<String> charged, Spare spare) {
      Http.Request second =
          spare
              .charge
              .request(till.payments, attempt)
              .header("Idempotency-Key", attempt.idempotencyKey() + "-2");
      CompletionStage<String> unfinished =
          charged.thenCompose(id -> failedStage(new IllegalStateException("a slip")));
      return switch (order.slip) {
        case REQUEST_AFTER_SUCCESS ->
            charged.thenCompose(id -> attempt.http(second, spare.charge::read));
        case REQUEST_AFTER_FAILURE ->
            unfinished.exceptionallyCompose(failure -> attempt.http(second, spare.charge::read));
        case HAND_OVER_AFTER_FAILURE ->
            charged
                .thenCompose(id -> attempt.then(new Letter(receipt(sale), id)))
                .exceptionallyCompose(failure -> attempt.then(spare));
        case HAND_OVER_FROM_TIMER -> {
          CompletableFuture<String> timer = new CompletableFuture<>();
          Lab.time().afterMillis(40, () -> timer.complete(""));
          yield timer.thenCompose(late -> attempt.then(spare));
        }
      };
    }

    @Override
    public CompletionStage<?> undo(Till till, String charge, Attempt attempt) {
      return new Payments.Charge(sale, 1, order.card)
          .undo(till.payments, charge, attempt)
          .thenCompose(refunded -> attempt.then(new Letter(creditNote(sale), charge)));
    }
  }

  public record Spare(String sale, Payments.Charge charge) implements Action<Till, String> {
    @Override
    public CompletionStage<String> run(Till till, Attempt attempt) {
      return till.charge(attempt, charge)
          .thenCompose(id -> attempt.then(new Letter(receipt(sale), id)));
    }
  }

  /** Is posted by blocking code, and passes the charge's id on. */
  public record Letter(String reference, String charge) implements Action<Till, String> {
    @Override
    public CompletionStage<String> run(Till till, Attempt attempt) {
      return new Post.Letter(reference, false, Flaw.NONE)
          .run(till.post, attempt)
          .thenApply(posted -> charge);
    }
  }

  private CompletionStage<String> charge(Attempt attempt, Payments.Charge charge) {
    Http.Request request = charge.request(payments, attempt);
    return attempt.http(completedStage(request), charge::read);
  }
}
