package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.skald.model.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/**
 * Stripe, Adyen and PayPal on loopback, as their documentation describes them. An order's name says
 * what happens to it:
 *
 * <ul>
 *   <li>{@code DECLINED}: the card is declined.
 *   <li>{@code LOST}: each request's answer is lost, and its first repeat finds it in progress.
 *   <li>{@code BROKEN}: Stripe stores a 500.
 *   <li>{@code PENDING}: PayPal's capture or Stripe's refund is pending at first, and Adyen's
 *       payment in every answer.
 *   <li>{@code PART}: Adyen authorises only a part.
 *   <li>{@code THREE}: PayPal's order has a third unit, which is captured.
 *   <li>{@code ERROR}: Adyen's result is an error, or PayPal's payer must act.
 *   <li>{@code GONE}: PayPal has no such order.
 *   <li>{@code TWO}: PayPal's order has a second unit, which is captured.
 *   <li>{@code HALF}: it has a second unit, which is declined.
 *   <li>{@code FAILED}: PayPal completes the order, with a capture that was declined.
 * </ul>
 */
final class MockProviders implements AutoCloseable {
  private record Answer(int status, Object body) {}

  /** A request that has begun under a key. */
  private static final class Stored {
    final String request;
    final Supplier<Answer> answer;
    int repeats;

    Stored(String request, Supplier<Answer> answer) {
      this.request = request;
      this.answer = answer;
    }
  }

  private static final Answer LOST = new Answer(0, "");

  /** Each time that money moved, such as {@code +pi_ORDER} or {@code -pi_ORDER}. */
  final List<String> ledger = new CopyOnWriteArrayList<>();

  /** What was wrong with any request that a provider would have rejected. */
  final List<Throwable> mistakes = new CopyOnWriteArrayList<>();

  /** The payments whose reversals Adyen has accepted, and not yet carried out. */
  final BlockingQueue<String> reversals = new LinkedBlockingQueue<>();

  /** A payment, each time that Adyen has answered that it is pending or partly authorised. */
  final BlockingQueue<String> undecided = new LinkedBlockingQueue<>();

  final AtomicBoolean nextLoginFails = new AtomicBoolean();

  private final Map<String, Stored> byKey = new HashMap<>();
  private final Set<String> lookedUp = new HashSet<>();
  private final HttpServer server;

  MockProviders() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handle);
    server.start();
  }

  /** Stands in for the node at {@code path}, since its address is not known until it runs. */
  void forward(String path, Function<String, JsonNode> node) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            byte[] json = Json.write(node.apply(exchange.getRequestURI().getPath()));
            exchange.sendResponseHeaders(200, json.length);
            exchange.getResponseBody().write(json);
          }
        });
  }

  URI uri() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      Headers headers = exchange.getRequestHeaders();
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      Answer answer =
          path.startsWith("/v71/")
              ? adyen(path, headers, body)
              : path.startsWith("/v2/") || path.equals("/v1/oauth2/token")
                  ? paypal(path, headers, body)
                  : path.startsWith("/v1/refunds/")
                      ? stripeRefund(path)
                      : path.startsWith("/v1/payment_intents/")
                          ? stripePayment(path)
                          : stripe(path, headers, body);
      if (!answer.equals(LOST)) {
        byte[] json = Json.write(answer.body);
        exchange.sendResponseHeaders(answer.status, json.length);
        exchange.getResponseBody().write(json);
      }
    } catch (AssertionError | RuntimeException mistake) {
      mistakes.add(mistake);
    }
  }

  /**
   * Runs {@code effect} once for each key. The supplier that it gives then answers every repeat.
   */
  private Answer once(
      String key, String request, Answer inProgress, Supplier<Supplier<Answer>> effect) {
    assertThat(key).as("the key of %s", request).isNotBlank();
    boolean lost = request.contains("LOST");
    Stored stored = byKey.get(key);
    if (stored == null) {
      stored = new Stored(request, effect.get());
      byKey.put(key, stored);
      return lost ? LOST : stored.answer.get();
    }
    assertThat(request).as("the repeat of %s", key).isEqualTo(stored.request);
    return lost && stored.repeats++ == 0 ? inProgress : stored.answer.get();
  }

  private Supplier<Answer> moved(String entry, Answer answer) {
    ledger.add(entry);
    return () -> answer;
  }

  private static Map<String, String> form(Headers headers, String body) {
    assertThat(headers.getFirst("Content-Type")).isEqualTo("application/x-www-form-urlencoded");
    Map<String, String> fields = new HashMap<>();
    for (String pair : body.split("&", -1)) {
      String[] parts = pair.split("=", -1);
      assertThat(parts).hasSize(2);
      fields.put(URLDecoder.decode(parts[0], UTF_8), URLDecoder.decode(parts[1], UTF_8));
    }
    return fields;
  }

  private static JsonNode json(Headers headers, String body) {
    assertThat(headers.getFirst("Content-Type")).isEqualTo("application/json");
    JsonNode tree = Json.tree(body.getBytes(UTF_8));
    assertThat(tree.isObject()).isTrue();
    return tree;
  }

  /** It stores the first answer under a key, even a 402 or a 500. */
  private Answer stripe(String path, Headers headers, String body) {
    assertThat(headers.getFirst("Authorization")).isEqualTo("Bearer sk_test");
    Map<String, String> form = form(headers, body);
    String version = headers.getFirst("Stripe-Version");
    assertThat(version).as("the pinned version").isNotNull();
    // Accounts' default versions have no payment_method_types, and older ones lack its successor.
    assertThat(version).isGreaterThanOrEqualTo("2026-07-29");
    assertThat(form).doesNotContainKey("payment_method_types[0]");
    return once(
        headers.getFirst("Idempotency-Key"),
        path + body,
        stripeError(409, "idempotency_key_in_use"),
        () -> {
          if (path.equals("/v1/refunds")) {
            String payment = String.valueOf(form.get("payment_intent"));
            return payment.contains("PENDING")
                ? () -> pendingRefund(payment)
                : moved("-" + payment, stripeObject("re_1", "refund"));
          }
          assertThat(path).isEqualTo("/v1/payment_intents");
          assertThat(form)
              .containsEntry("amount", "1500")
              .containsEntry("confirm", "true")
              .containsEntry("payment_method", "pm_a&b=é")
              .containsKeys("currency", "customer");
          String id = "pi_" + form.get("metadata[order]");
          if (id.contains("DECLINED")) {
            return () -> stripeError(402, "card_declined");
          } else if (id.contains("BROKEN")) {
            return () -> stripeError(500, "api_error");
          } else if (id.contains("PROCESSING")) {
            return () -> new Answer(200, Map.of("id", id, "status", "processing"));
          }
          return moved("+" + id, stripeObject(id, "payment_intent"));
        });
  }

  /** A payment that is processing ends at the second look. */
  private Answer stripePayment(String path) {
    String id = path.substring("/v1/payment_intents/".length());
    if (lookedUp.add(path)) {
      return new Answer(200, Map.of("id", id, "status", "processing"));
    }
    return id.contains("UNPAID")
        ? new Answer(200, Map.of("id", id, "status", "requires_payment_method"))
        : moved("+" + id, stripeObject(id, "payment_intent")).get();
  }

  /** A pending refund succeeds at the second look. */
  private Answer stripeRefund(String path) {
    String payment = path.substring("/v1/refunds/re_".length());
    return lookedUp.add(payment)
        ? pendingRefund(payment)
        : moved("-" + payment, stripeObject("re_" + payment, "refund")).get();
  }

  private static Answer pendingRefund(String payment) {
    return new Answer(200, Map.of("id", "re_" + payment, "status", "pending"));
  }

  private static Answer stripeObject(String id, String kind) {
    return new Answer(200, Map.of("id", id, "object", kind, "status", "succeeded"));
  }

  private static Answer stripeError(int status, String code) {
    return new Answer(status, Map.of("error", Map.of("code", code)));
  }

  /** It answers a declined card with 200, and a repeat of a request in progress with 422. */
  private Answer adyen(String path, Headers headers, String body) {
    assertThat(headers.getFirst("X-API-Key")).isEqualTo("adyen_test");
    JsonNode request = json(headers, body);
    assertThat(request.has("merchantAccount")).isTrue();
    String key = headers.getFirst("Idempotency-Key");
    assertThat(key).hasSizeLessThanOrEqualTo(64);
    return once(
        key,
        path + body,
        new Answer(422, Map.of("status", 422, "errorCode", "704")),
        () -> {
          if (path.endsWith("/reversals")) {
            String payment = path.split("/", -1)[3];
            reversals.add(payment);
            return () ->
                new Answer(201, Map.of("status", "received", "pspReference", "r" + payment));
          }
          assertThat(path).isEqualTo("/v71/payments");
          assertThat(request.at("/amount/value").asLong()).isEqualTo(1500);
          assertThat(request.propertyNames()).contains("paymentMethod", "returnUrl");
          String id = "psp_" + request.path("reference").asString();
          if (id.contains("ERROR")) {
            return () -> new Answer(200, Map.of("resultCode", "Error"));
          } else if (id.contains("PENDING") || id.contains("PART")) {
            String code = id.contains("PART") ? "PartiallyAuthorised" : "Pending";
            return () -> {
              undecided.add(id);
              return new Answer(200, Map.of("resultCode", code, "pspReference", id));
            };
          }
          return id.contains("DECLINED")
              ? () -> new Answer(200, Map.of("resultCode", "Refused", "refusalReason", "Refused"))
              : moved(
                  "+" + id,
                  new Answer(200, Map.of("resultCode", "Authorised", "pspReference", id)));
        });
  }

  /** It reads a header of its own, and gives a repeat the latest status. */
  private Answer paypal(String path, Headers headers, String body) {
    if (path.equals("/v1/oauth2/token")) {
      if (nextLoginFails.getAndSet(false)) {
        return new Answer(503, Map.of());
      }
      assertThat(headers.getFirst("Authorization")).isEqualTo("Basic Y2xpZW50OnNlY3JldA==");
      assertThat(form(headers, body)).isEqualTo(Map.of("grant_type", "client_credentials"));
      return new Answer(200, Map.of("access_token", "A21", "expires_in", 32400));
    }
    assertThat(headers.getFirst("Authorization")).isEqualTo("Bearer A21");
    assertThat(headers.getFirst("Prefer")).isEqualTo("return=representation");
    json(headers, body);
    String key = headers.getFirst("PayPal-Request-Id");
    assertThat(key).hasSizeLessThanOrEqualTo(38);
    String subject = path.split("/", -1)[4];
    return once(
        key,
        path + body,
        paypalError(409, "PREVIOUS_REQUEST_IN_PROGRESS"),
        () -> {
          if (path.endsWith("/refund")) {
            return moved("-" + subject, new Answer(201, Map.of("id", "R1", "status", "COMPLETED")));
          }
          assertThat(path).isEqualTo("/v2/checkout/orders/" + subject + "/capture");
          String id = "cap_" + subject;
          if (id.contains("DECLINED")) {
            return () -> paypalError(422, "INSTRUMENT_DECLINED");
          } else if (id.contains("ERROR")) {
            return () -> paypalError(422, "PAYER_ACTION_REQUIRED");
          } else if (id.contains("GONE")) {
            return () -> paypalError(404, "INVALID_RESOURCE_ID");
          }
          Map<String, Boolean> paid = new TreeMap<>(Map.of(id, !id.contains("FAILED")));
          if (id.contains("TWO") || id.contains("HALF")) {
            paid.put(id + "2", id.contains("TWO"));
          }
          if (id.contains("THREE")) {
            paid.put(id + "3", true);
          }
          paid.keySet().stream().filter(paid::get).forEach(capture -> ledger.add("+" + capture));
          int[] asked = {0};
          return () ->
              paypalOrder(
                  paid, id.contains("PENDING") && asked[0]++ == 0 ? "PENDING" : "COMPLETED");
        });
  }

  /**
   * {@code paid} has each unit's capture, and says whether that has {@code status} or was declined.
   */
  private static Answer paypalOrder(Map<String, Boolean> paid, String status) {
    List<?> units =
        paid.entrySet().stream()
            .map(
                each ->
                    Map.of("id", each.getKey(), "status", each.getValue() ? status : "DECLINED"))
            .map(capture -> Map.of("payments", Map.of("captures", List.of(capture))))
            .toList();
    boolean mixed = Set.copyOf(paid.values()).size() > 1;
    return new Answer(mixed ? 207 : 201, Map.of("status", "COMPLETED", "purchase_units", units));
  }

  private static Answer paypalError(int status, String issue) {
    return new Answer(status, Map.of("details", List.of(Map.of("issue", issue))));
  }
}
