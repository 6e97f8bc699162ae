package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.model.json.Json;
import dev.skald.node.Skald;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import tools.jackson.databind.JsonNode;

/**
 * Runs the recipes of {@code examples/providers} on a real node against {@link MockProviders}, and
 * audits the providers' ledger. {@link ManualTest} compiles them, and calls this.
 */
public final class Recipes {
  /** How each provider's payments are named, by the saga that pays there. */
  private static final Map<String, String> PREFIXES =
      Map.of("stripe", "pi_", "adyen", "psp_", "paypal", "cap_");

  private final HttpClient http;
  private final URI node;
  private final String token;
  private final MockProviders providers;
  private final List<String> expected = new ArrayList<>();

  private Recipes(HttpClient http, URI node, String token, MockProviders providers) {
    this.http = http;
    this.node = node;
    this.token = token;
    this.providers = providers;
  }

  /** The application's sagas pay, and then refuse to ship an order whose name has UNDONE. */
  public static void check(Path folder, Function<URI, App> app) throws Exception {
    try (MockProviders providers = new MockProviders();
        Skald skald = Skald.embedded(app.apply(providers.uri()), folder.resolve("node"), 0);
        HttpClient http = HttpClient.newHttpClient()) {
      new Recipes(http, skald.uri(), skald.adminToken(), providers).run();
    }
  }

  private void run() throws Exception {
    providers.forward("/v1/objects/", this::read);
    for (String provider : PREFIXES.keySet()) {
      sell(provider, "PLAIN", "completed", "+");
      sell(provider, "LOST", "completed", "+");
      sell(provider, "DECLINED", "compensated");
      if (provider.equals("adyen")) {
        endReversal("LOSTUNDONE", true);
      }
      sell(provider, "LOSTUNDONE", "compensated", "+", "-");
    }
    sell("stripe", "LOSTDECLINED", "compensated");
    sell("adyen", "LOSTDECLINED", "compensated");
    sell("paypal", "PENDING", "completed", "+");
    sell("paypal", "LOSTFAILED", "compensated");
    sell("adyen", "ERROR", "compensated");
    sell("paypal", "ERROR", "compensated");
    sell("paypal", "GONE", "compensated");
    sell("stripe", "PENDINGUNDONE", "compensated", "+", "-");
    sell("stripe", "PROCESSING", "completed", "+");
    sell("stripe", "PROCESSINGUNPAID", "compensated");
    aCaptureThatFailsIsKeptUntilItIsSettled();
    providers.nextLoginFails.set(true);
    sell("paypal", "DECLINEDAFTERLOGIN", "compensated");
    endPendingPayment("PENDINGPAID", true);
    sell("adyen", "PENDINGPAID", "completed", "+");
    endPendingPayment("PENDINGUNPAID", false);
    sell("adyen", "PENDINGUNPAID", "compensated");
    aPartialPaymentIsListed();
    aRefundThatComesBackIsListed();
    stripeCompletesAChargeAfterItsStored500();
    aFailedReversalWaitsForAnOperator();
    assertThat(providers.ledger).containsExactlyElementsOf(expected);
    sellTwoUnits("TWO", "completed", "+%s", "+%s2");
    sellTwoUnits("LOSTTWOUNDONE", "compensated", "+%s", "+%s2", "-%s", "-%s2");
    sellTwoUnits("FAILEDTWO", "compensated", "+%s2", "-%s2");
    sellTwoUnits("LOSTHALF", "compensated", "+%s", "-%s");
    sellTwoUnits("LOSTHALFTHREE", "compensated", "+%s", "+%s3", "-%s", "-%s3");
  }

  /** Each movement has {@code %s} for the first unit's capture. Refunds come in any order. */
  private void sellTwoUnits(String order, String end, String... movements) throws Exception {
    providers.ledger.clear();
    assertThat(endOf("paypal", order)).as(order).isEqualTo(end);
    assertThat(providers.ledger)
        .map(movement -> movement.replace("cap_" + order, "%s"))
        .containsExactlyInAnyOrder(movements);
  }

  private void sell(String provider, String order, String end, String... movements)
      throws Exception {
    assertThat(endOf(provider, order)).as("%s at %s", order, provider).isEqualTo(end);
    for (String sign : movements) {
      expected.add(sign + PREFIXES.get(provider) + order);
    }
  }

  private void stripeCompletesAChargeAfterItsStored500() throws Exception {
    String saga = "stripe/BROKENUNDONE";
    ask("PUT", "sagas/" + saga, "{}", 0);
    JsonNode stalled = awaitListing(saga, "500");
    String call = saga + "/" + stalled.at("/0/call").asString();

    assertThat(ask("GET", "admin/calls/" + call, "", 0).path("choices"))
        .map(JsonNode::asString)
        .containsExactly("applied", "notApplied");
    for (String again : List.of("repeat", "newKey")) {
      String finding = "{\"applied\": false, \"" + again + "\": true}";
      assertThat(ask("POST", "admin/resolve/" + call, finding, 0).path("status").asInt())
          .isEqualTo(409);
    }

    providers.ledger.add("+pi_BROKENUNDONE");
    ask("POST", "admin/resolve/" + call, "{\"applied\": true, \"result\": \"pi_BROKENUNDONE\"}", 0);
    sell("stripe", "BROKENUNDONE", "compensated", "+", "-");
  }

  /** Starts a sale that is undone, and has Adyen tell how its reversal has ended. */
  private void endReversal(String order, boolean success) throws Exception {
    ask("PUT", "sagas/adyen/" + order, "{}", 0);
    String payment = providers.reversals.take();
    assertThat(ask("PUT", "sagas/adyen/" + order, "{}", 1).path("status").asString())
        .isEqualTo("compensating");
    if (success) {
      providers.ledger.add("-" + payment);
    }
    notify("CANCEL_OR_REFUND", "r" + payment, success);
  }

  /** Starts a sale whose payment is pending, and has Adyen tell how that has ended. */
  private void endPendingPayment(String order, boolean success) throws Exception {
    ask("PUT", "sagas/adyen/" + order, "{}", 0);
    String payment = providers.undecided.take();
    awaitListing("adyen/" + order, payment + " is pending");
    assertThat(providers.undecided).as("repeats of the payment").isEmpty();
    if (success) {
      providers.ledger.add("+" + payment);
    }
    notify("AUTHORISATION", payment, success);
  }

  private void aPartialPaymentIsListed() throws Exception {
    ask("PUT", "sagas/adyen/PART", "{}", 0);
    awaitListing("adyen/PART", "PartiallyAuthorised: settle it by hand");
    assertThat(providers.undecided).containsExactly("psp_PART");
  }

  private void aRefundThatComesBackIsListed() throws Exception {
    long now = Instant.now().getEpochSecond();
    String event =
        """
        {"type": "refund.failed", "created": %d,
         "data": {"object": {"id": "re_1", "payment_intent": "pi_1", "amount": 1500}}}\
        """
            .formatted(now);
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec("whsec_test".getBytes(UTF_8), "HmacSHA256"));
    String signature = HexFormat.of().formatHex(mac.doFinal((now + "." + event).getBytes(UTF_8)));
    HttpRequest request =
        HttpRequest.newBuilder(node.resolve("/v1/webhooks/stripe-refunds"))
            .header("Stripe-Signature", "t=" + now + ",v1=" + signature)
            .POST(HttpRequest.BodyPublishers.ofString(event))
            .build();

    assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
        .isEqualTo(200);
    assertThat(failedRefunds()).containsExactly("pi_1");
    ask("POST", "objects/failed-refund/re_1/settle", "{}", 0);
    assertThat(failedRefunds()).isEmpty();
  }

  private void aCaptureThatFailsIsKeptUntilItIsSettled() throws Exception {
    String object = "objects/failed-capture/psp_PLAIN";
    notify("CAPTURE", "psp_PLAIN", true);
    assertThat(read("/v1/" + object).at("/state/payment").asString("")).isEmpty();
    for (String event : List.of("CAPTURE_FAILED", "CAPTURE", "EXPIRE")) {
      notify(event, "psp_PLAIN", !event.equals("CAPTURE"));
      assertThat(read("/v1/" + object).at("/state/payment").asString()).isEqualTo("psp_PLAIN");
      ask("POST", object + "/settle", "{}", 0);
      assertThat(read("/v1/" + object).at("/state/payment").asString("")).isEmpty();
    }
  }

  private List<String> failedRefunds() {
    List<String> payments = new ArrayList<>();
    String next = "";
    do {
      JsonNode page = read("/v1/objects/failed-refund?state=true&cursor=" + next);
      payments.addAll(page.path("objects").findValuesAsString("payment"));
      next = page.path("next").asString("");
    } while (!next.isEmpty());
    return payments;
  }

  private JsonNode awaitListing(String saga, String reason) throws Exception {
    JsonNode stalled;
    do {
      Thread.sleep(50);
      assertThat(providers.mistakes).isEmpty();
      stalled = ask("GET", "admin/calls/" + saga, "", 0).path("stalled");
    } while (!stalled.toString().contains(reason));
    return stalled;
  }

  private void notify(String event, String reference, boolean success) throws Exception {
    String notice =
        """
        {"live": "false", "notificationItems": [{"NotificationRequestItem": {
          "eventCode": "%s", "pspReference": "%s", "success": "%s",
          "eventDate": "2026-01-01T01:00:00+01:00"}}]}\
        """
            .formatted(event, reference, success);
    assertThat(postNotice("adyen:wrong", notice)).isEqualTo(401);
    assertThat(postNotice("adyen:secret", notice)).isEqualTo(200);
  }

  private int postNotice(String login, String notice) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(node.resolve("/v1/webhooks/adyen"))
            .header(
                "Authorization",
                "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))
            .POST(HttpRequest.BodyPublishers.ofString(notice))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  private void aFailedReversalWaitsForAnOperator() throws Exception {
    String saga = "adyen/KEPTUNDONE";
    endReversal("KEPTUNDONE", false);
    JsonNode stalled = awaitListing(saga, "KEPTUNDONE has failed");
    assertThat(read("/v1/sagas/" + saga).path("status").asString()).isEqualTo("compensating");

    providers.ledger.add("-psp_KEPTUNDONE");
    String call = saga + "/" + stalled.at("/0/call").asString();
    assertThat(
            ask("POST", "admin/resolve/" + call, "{\"applied\": true}", 0)
                .path("detail")
                .asString(""))
        .isEmpty();
    sell("adyen", "KEPTUNDONE", "compensated", "+", "-");
  }

  private JsonNode read(String path) {
    try {
      return ask("GET", path.substring("/v1/".length()), "", 0);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private String endOf(String provider, String order) throws Exception {
    while (true) {
      JsonNode saga = ask("PUT", "sagas/" + provider + "/" + order, "{}", 2);
      assertThat(providers.mistakes).isEmpty();
      String status = saga.path("status").asString();
      if (status.equals("completed") || status.equals("compensated")) {
        return status;
      }
    }
  }

  private JsonNode ask(String method, String path, String body, int waitSeconds)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(node.resolve("/v1/" + path))
            .headers("Authorization", "Bearer " + token, "Prefer", "wait=" + waitSeconds)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    return Json.tree(http.send(request, HttpResponse.BodyHandlers.ofByteArray()).body());
  }
}
