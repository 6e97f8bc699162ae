import dev.skald.api.App;
import dev.skald.api.Delivery;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import dev.skald.api.WebhookVerifier;
import java.time.Instant;

/**
 * A refund that a bank has sent back after it succeeded at Stripe. Return the money another way,
 * and then call {@code settle}. Give Stripe the address {@code /v1/webhooks/stripe-refunds}.
 */
public record FailedRefund(String payment, long cents) {
  public record Note(FailedRefund refund) implements Event<FailedRefund> {
    public FailedRefund apply(FailedRefund old, Turn<FailedRefund> turn) {
      return refund;
    }
  }

  @Exposed
  public record Settle() implements Event<FailedRefund> {
    public FailedRefund apply(FailedRefund refund, Turn<FailedRefund> turn) {
      turn.delete();
      return refund;
    }
  }

  record Notice(String type, long created, Data data) {
    record Data(Refund object) {}

    record Refund(String id, String payment_intent, long amount) {}

    Delivery delivery() {
      if (!type.equals("refund.failed")) return Delivery.ignore();
      Refund refund = data.object();
      Note note = new Note(new FailedRefund(refund.payment_intent(), refund.amount()));
      return Delivery.call(note, refund.id(), refund.id(), Instant.ofEpochSecond(created));
    }
  }

  public static App listedIn(App app, String secret) {
    return app.object("failed-refund", new FailedRefund("", 0))
        .webhook("stripe-refunds", WebhookVerifier.stripe(secret), Notice.class, Notice::delivery);
  }
}
