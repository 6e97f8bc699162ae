import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.ExternalRead;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Refusal;
import dev.skald.api.RetryLater;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * Charges a stored card. The undo is a reversal, which cancels the payment or refunds it.
 *
 * <p>Adyen only replays its first answer, and tells by webhook how a pending payment or a reversal
 * has ended. So {@link AdyenEvent} stores that in an object, which an action reads until it knows.
 * {@code --repeat} only reads the object again, and sends no new reversal.
 *
 * <p>Error 704 means that the first attempt is still in progress. It can come with status 422, and
 * is no refusal.
 */
public record Adyen(String api, String apiKey, String merchant, String skald, String skaldToken) {
  /**
   * The last two settings are the cluster's own URL, and a token with {@code read:authorisation}
   * and {@code read:reversal}. {@code /v71} pins the API's version.
   */
  public static Service<Adyen> service(URI checkoutUri, String adyenKey) {
    return Service.of(
            "adyen",
            Adyen.class,
            new Adyen(
                checkoutUri + "/v71",
                adyenKey,
                "YourMerchant",
                System.getenv("SHOP_SKALD_URL"),
                System.getenv("SHOP_REVERSALS_TOKEN")))
        .withKeys(KeyPolicy.ADYEN)
        .withAccount("YourCompany");
  }

  public record Payment(String resultCode, Optional<String> pspReference) {}

  public record Accepted(String pspReference) {}

  public record Stored(Notices state) {}

  public record Notices(boolean succeeded, boolean failed) {}

  /** What Adyen has said of the payment whose reference is its key. */
  public record Authorisation(boolean succeeded, boolean failed) {
    public record Ended(boolean success) implements Event<Authorisation> {
      public Authorisation apply(Authorisation old, Turn<Authorisation> turn) {
        return new Authorisation(old.succeeded || success, old.failed || !success);
      }
    }
  }

  /** The same for a reversal. Notices come in any order. */
  public record Reversal(boolean succeeded, boolean failed) {
    public record Ended(boolean success) implements Event<Reversal> {
      public Reversal apply(Reversal old, Turn<Reversal> turn) {
        return new Reversal(old.succeeded || success, old.failed || !success);
      }
    }
  }

  Http.Request post(String path, Map<String, ?> body) {
    return Http.post(URI.create(api + path), body).header("X-API-Key", apiKey);
  }

  CompletionStage<Notices> notices(Attempt attempt, String object) {
    Http.Request read = Http.get(URI.create(skald + "/v1/objects/" + object));
    return attempt
        .fetch(read.header("Authorization", "Bearer " + skaldToken))
        .thenApply(
            answer -> {
              if (answer.status() != 200) throw answer.retryLater();
              return answer.json(Stored.class).state();
            });
  }

  public record Pay(String order, String shopper, String card, long cents)
      implements ExternalStep<Adyen, String> {
    public CompletionStage<String> run(Adyen adyen, Attempt attempt) {
      Http.Request pay =
          adyen.post(
              "/payments",
              Map.of(
                  "merchantAccount",
                  adyen.merchant(),
                  "reference",
                  order,
                  "shopperReference",
                  shopper,
                  "amount",
                  Map.of("currency", "EUR", "value", cents),
                  "paymentMethod",
                  Map.of("type", "scheme", "storedPaymentMethodId", card),
                  "shopperInteraction",
                  "ContAuth",
                  "recurringProcessingModel",
                  "UnscheduledCardOnFile",
                  "returnUrl",
                  "https://shop.example/paid"));
      // As a stage, a request that can't connect leaves nothing in doubt.
      // It is harmless to a refusal only because AwaitPayment refuses a payment that took nothing.
      return attempt
          .harmless(attempt.http(CompletableFuture.completedStage(pay), Adyen::payment))
          .thenCompose(
              payment -> {
                String reference = payment.pspReference().orElseThrow();
                return payment.resultCode().equals("Authorised")
                    ? CompletableFuture.completedStage(reference)
                    : attempt.then(new AwaitPayment(reference));
              });
    }

    public CompletionStage<?> undo(Adyen adyen, String payment, Attempt attempt) {
      return attempt
          .http(
              adyen.post(
                  "/payments/" + payment + "/reversals",
                  Map.of("merchantAccount", adyen.merchant())),
              answer -> {
                if (answer.status() != 201) throw answer.retryLater();
                return answer.json(Accepted.class).pspReference();
              })
          .thenCompose(reversal -> attempt.then(new AwaitReversal(reversal)));
    }
  }

  static Payment payment(Http.Response answer) throws Refusal {
    boolean passing =
        new String(answer.body()).contains("\"704\"")
            || answer.header("transient-error").orElse("").equals("true");
    if (List.of(400, 403, 422).contains(answer.status()) && !passing) {
      throw new Refusal("Adyen rejected the request with " + answer.status());
    }
    if (answer.status() != 200) throw answer.retryLater();
    Payment payment = answer.json(Payment.class);
    return switch (payment.resultCode()) {
      case "Refused", "Cancelled", "Error" -> throw Refusal.keyChecked("the card was declined");
      case "RedirectShopper", "IdentifyShopper", "ChallengeShopper" ->
          throw Refusal.keyChecked("the shopper must authenticate");
      case String code
          when List.of("Authorised", "Pending", "Received").contains(code)
              && payment.pspReference().isPresent() ->
          payment;
      default ->
          throw new RetryLater(
              "the payment is " + payment.resultCode() + ": settle it by hand", Duration.ofDays(7));
    };
  }

  public record AwaitPayment(String reference) implements ExternalRead<Adyen, String> {
    public CompletionStage<String> run(Adyen adyen, Attempt attempt) {
      return adyen
          .notices(attempt, "authorisation/" + reference)
          .thenCompose(
              payment -> {
                if (payment.succeeded()) return CompletableFuture.completedStage(reference);
                if (payment.failed())
                  return CompletableFuture.failedStage(Refusal.keyChecked("the card was declined"));
                throw new RetryLater(
                    "the payment " + reference + " is pending", Duration.ofSeconds(1));
              });
    }
  }

  public record AwaitReversal(String reference) implements ExternalRead<Adyen, String> {
    public CompletionStage<String> run(Adyen adyen, Attempt attempt) {
      return adyen
          .notices(attempt, "reversal/" + reference)
          .thenApply(
              reversal -> {
                if (reversal.failed())
                  throw new RetryLater(
                      "the reversal " + reference + " has failed", Duration.ofMinutes(10));
                if (!reversal.succeeded())
                  throw new RetryLater(
                      "the reversal " + reference + " is pending", Duration.ofSeconds(1));
                return reference;
              });
    }
  }
}
