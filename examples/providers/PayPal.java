import dev.skald.api.Action;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Refusal;
import dev.skald.api.RetryLater;
import dev.skald.api.Service;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * Captures an order that the buyer has approved. The step's result is the ids of its captures,
 * separated by commas. In production, keep the access token until it expires.
 *
 * <p>An order can be COMPLETED though its payment was declined, so this reads each capture's own
 * status. A repeat gets the latest status, so repeating a PENDING capture or refund waits for its
 * end. PayPal does not promise to store a 422 under the key, so that is a plain {@link Refusal}.
 */
public record PayPal(URI api, String client, String secret) {
  public static Service<PayPal> service(URI paypalUri, String paypalClient, String paypalSecret) {
    return Service.of("paypal", PayPal.class, new PayPal(paypalUri, paypalClient, paypalSecret))
        .withKeys(KeyPolicy.PAYPAL)
        .withAccount("shop");
  }

  public record Token(String access_token) {}

  public record Order(List<Unit> purchase_units) {}

  public record Unit(Optional<Payments> payments) {}

  public record Payments(Optional<List<Movement>> captures) {}

  public record Movement(String id, String status) {}

  /** The captures that have taken money, and whether they pay for the whole order. */
  record Taken(List<String> captures, boolean whole) {}

  /** The request, once it has its token. */
  CompletionStage<Http.Request> post(Attempt attempt, String path) {
    String basic = Base64.getEncoder().encodeToString((client + ":" + secret).getBytes());
    Http.Request login =
        Http.form(api.resolve("/v1/oauth2/token"), Map.of("grant_type", "client_credentials"));
    return attempt
        .fetch(login.header("Authorization", "Basic " + basic))
        .thenApply(
            answer -> {
              if (answer.status() != 200) throw answer.retryLater();
              return Http.post(api.resolve(path), Map.of())
                  .header("Authorization", "Bearer " + answer.json(Token.class).access_token())
                  .header("Prefer", "return=representation");
            });
  }

  public record Capture(String order) implements ExternalStep<PayPal, String> {
    public Capture {
      if (!order.matches("[A-Z0-9]{1,36}"))
        throw new IllegalArgumentException("not a PayPal order");
    }

    public CompletionStage<String> run(PayPal paypal, Attempt attempt) {
      String path = "/v2/checkout/orders/" + order + "/capture";
      // It is harmless to a refusal only because GiveBack refunds all that it took before refusing.
      return attempt
          .harmless(attempt.http(paypal.post(attempt, path), PayPal::taken))
          .thenCompose(
              taken ->
                  taken.whole()
                      ? CompletableFuture.completedStage(String.join(",", taken.captures()))
                      : attempt.then(new GiveBack(taken.captures())));
    }

    public CompletionStage<?> undo(PayPal paypal, String captures, Attempt attempt) {
      return new Refund(List.of(captures.split(","))).run(paypal, attempt);
    }
  }

  /** Refunds one capture, and hands over the rest. */
  public record Refund(List<String> captures) implements Action<PayPal, String> {
    public String callName() {
      return captures.getFirst();
    }

    public CompletionStage<String> run(PayPal paypal, Attempt attempt) {
      return paypal
          .refund(attempt, captures.getFirst())
          .thenCompose(
              refunded ->
                  captures.size() > 1
                      ? attempt.then(new Refund(captures.subList(1, captures.size())))
                      : CompletableFuture.completedStage(refunded));
    }
  }

  /** The same for a payment of which only a part was captured. It ends by refusing the step. */
  public record GiveBack(List<String> captures) implements Action<PayPal, String> {
    public String callName() {
      return captures.getFirst();
    }

    public CompletionStage<String> run(PayPal paypal, Attempt attempt) {
      return attempt
          .harmless(paypal.refund(attempt, captures.getFirst()))
          .thenCompose(
              refunded ->
                  captures.size() > 1
                      ? attempt.then(new GiveBack(captures.subList(1, captures.size())))
                      : CompletableFuture.failedStage(
                          Refusal.keyChecked("PayPal declined a part of the payment")));
    }
  }

  static Taken taken(Http.Response answer) throws Refusal {
    if (List.of(400, 403, 404, 422).contains(answer.status())
        && !new String(answer.body()).contains("_IN_PROGRESS")) {
      throw new Refusal("PayPal declined the payment with " + answer.status());
    }
    if (!List.of(200, 201, 207).contains(answer.status())) throw answer.retryLater();
    List<String> ids = new ArrayList<>();
    boolean whole = true;
    for (Unit unit : answer.json(Order.class).purchase_units()) {
      List<Movement> captures = unit.payments().flatMap(Payments::captures).orElse(List.of());
      if (captures.isEmpty() && answer.status() != 207) throw answer.retryLater();
      whole &= !captures.isEmpty();
      for (Movement capture : captures) {
        whole &= capture.status().equals("COMPLETED");
        switch (capture.status()) {
          case "COMPLETED", "PARTIALLY_REFUNDED" -> ids.add(capture.id());
          case "DECLINED", "FAILED", "REFUNDED" -> {}
          default ->
              throw new RetryLater(capture.id() + " is " + capture.status(), Duration.ofSeconds(1));
        }
      }
    }
    if (ids.isEmpty()) throw Refusal.keyChecked("PayPal declined the payment");
    return new Taken(ids, whole);
  }

  CompletionStage<String> refund(Attempt attempt, String capture) {
    return attempt.http(
        post(attempt, "/v2/payments/captures/" + capture + "/refund"),
        answer -> {
          if (answer.status() == 422
              && new String(answer.body()).contains("CAPTURE_FULLY_REFUNDED")) return capture;
          if (answer.status() / 100 != 2) throw answer.retryLater();
          String status = answer.json(Movement.class).status();
          if (!status.equals("COMPLETED"))
            throw new RetryLater(
                "the refund of " + capture + " is " + status, Duration.ofSeconds(1));
          return capture;
        });
  }
}
