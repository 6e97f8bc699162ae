import dev.skald.api.Attempt;
import dev.skald.api.ExternalRead;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Refusal;
import dev.skald.api.RetryLater;
import dev.skald.api.Service;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * Charges a saved card, and refunds it as the undo. It pins the API's version, since an account's
 * default can change. docs/providers.md says what to do after a 500.
 */
public record Stripe(URI api, String secretKey) {
  public static Service<Stripe> service(URI stripeUri, String stripeKey) {
    return Service.of("stripe", Stripe.class, new Stripe(stripeUri, stripeKey))
        .withKeys(KeyPolicy.STRIPE)
        .withAccount("acct_shop");
  }

  public record Answer(String id, String status) {}

  Http.Request signed(Http.Request request) {
    return request
        .header("Authorization", "Bearer " + secretKey)
        .header("Stripe-Version", "2026-08-26.dahlia");
  }

  Http.Request post(String path, Map<String, ?> fields) {
    return signed(Http.form(api.resolve(path), fields));
  }

  public record Charge(String order, String customer, String card, long cents)
      implements ExternalStep<Stripe, String> {
    Http.Request request(Stripe stripe) {
      return stripe.post(
          "/v1/payment_intents",
          Map.of(
              "amount",
              cents,
              "currency",
              "eur",
              "customer",
              customer,
              "payment_method",
              card,
              "allowed_payment_method_types[0]",
              "card",
              "confirm",
              true,
              "off_session",
              true,
              "metadata[order]",
              order));
    }

    public CompletionStage<String> run(Stripe stripe, Attempt attempt) {
      // As a stage, a request that can't connect leaves nothing in doubt.
      // It is harmless to a refusal only because AwaitPayment refuses a payment that took nothing.
      CompletionStage<Http.Request> charge = CompletableFuture.completedStage(request(stripe));
      return attempt
          .harmless(attempt.http(charge, answer -> unlessDeclined(answerOf(answer))))
          .thenCompose(
              payment ->
                  payment.status().equals("succeeded")
                      ? CompletableFuture.completedStage(payment.id())
                      : attempt.then(new AwaitPayment(payment.id())));
    }

    public CompletionStage<?> undo(Stripe stripe, String payment, Attempt attempt) {
      return attempt
          .http(stripe.post("/v1/refunds", Map.of("payment_intent", payment)), Stripe::answerOf)
          .thenCompose(
              refund ->
                  refund.status().equals("succeeded")
                      ? CompletableFuture.completedStage(refund.id())
                      : attempt.then(new AwaitRefund(refund.id())));
    }
  }

  /** A repeat gets the first answer again, so only a look-up shows how processing has ended. */
  public record AwaitPayment(String payment)
      implements HttpAction<Stripe, String>, ExternalRead<Stripe, String> {
    public Http.Request request(Stripe stripe, Attempt attempt) {
      return stripe.signed(Http.get(stripe.api().resolve("/v1/payment_intents/" + payment)));
    }

    public String read(Http.Response answer) throws Refusal {
      if (answer.status() != 200) throw answer.retryLater();
      return idIfSucceeded(unlessDeclined(answer.json(Answer.class)));
    }
  }

  /** The same for a pending refund. One that has failed stays listed, for an operator. */
  public record AwaitRefund(String refund)
      implements HttpAction<Stripe, String>, ExternalRead<Stripe, String> {
    public Http.Request request(Stripe stripe, Attempt attempt) {
      return stripe.signed(Http.get(stripe.api().resolve("/v1/refunds/" + refund)));
    }

    public String read(Http.Response answer) {
      if (answer.status() != 200) throw answer.retryLater();
      return idIfSucceeded(answer.json(Answer.class));
    }
  }

  static Answer answerOf(Http.Response answer) throws Refusal {
    return switch (answer.status()) {
      case 200 -> answer.json(Answer.class);
      case 402 -> throw Refusal.keyChecked("the card was declined");
      case 400, 403, 404 ->
          throw new Refusal("Stripe rejected the request with " + answer.status());
      default -> throw answer.retryLater();
    };
  }

  static Answer unlessDeclined(Answer payment) throws Refusal {
    return switch (payment.status()) {
      case "requires_payment_method", "requires_action", "canceled" ->
          throw Refusal.keyChecked("the card was declined");
      default -> payment;
    };
  }

  static String idIfSucceeded(Answer made) {
    if (!made.status().equals("succeeded"))
      throw new RetryLater(made.id() + " is " + made.status(), Duration.ofSeconds(1));
    return made.id();
  }
}
