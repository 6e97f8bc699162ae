package dev.skald.tidewell;

import static java.util.Objects.requireNonNull;

import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import java.net.URI;
import java.util.concurrent.CompletionStage;

/** The payment provider. An answer that is not handled here settles nothing, and is retried. */
public record Payments(URI charges, URI refunds) {
  /** The provider at that base address. */
  public static Payments at(URI provider) {
    String base = provider.toString().replaceFirst("/+$", "");
    return new Payments(URI.create(base + "/v1/charges"), URI.create(base + "/v1/refunds"));
  }

  /** Charges a card, with the charge's id as its result. Its undo is a refund. */
  public record Charge(String reference, long amount, String card)
      implements ExternalStep<Payments, String> {
    @Override
    public CompletionStage<String> run(Payments payments, Attempt attempt) {
      return attempt.http(
          post(payments.charges, this, attempt),
          answer ->
              switch (answer.status()) {
                case 200 -> answer.json(Receipt.class).id;
                case 402 -> throw new Refusal("the card was declined");
                default -> throw answer.retryLater();
              });
    }

    @Override
    public CompletionStage<?> undo(Payments payments, String chargeId, Attempt attempt) {
      return attempt.http(
          post(payments.refunds, new Refund(chargeId), attempt),
          answer ->
              switch (answer.status()) {
                case 200, 400 -> chargeId; // 400: it was already refunded.
                default -> throw answer.retryLater();
              });
    }
  }

  record Refund(String charge) {}

  record Receipt(String id) {
    Receipt {
      requireNonNull(id, "the provider's answer has no id");
    }
  }

  private static Http.Request post(URI uri, Object body, Attempt attempt) {
    return Http.post(uri, body).header("Idempotency-Key", attempt.idempotencyKey());
  }
}
