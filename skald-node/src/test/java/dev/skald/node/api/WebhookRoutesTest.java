package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.skald.api.App;
import dev.skald.api.Delivery;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.api.WebhookVerifier;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.webhook.OfferSequence;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.deploy.KeptKeys;
import dev.skald.model.json.Json;
import dev.skald.node.http.HttpServer.Limits;
import dev.skald.node.webhook.Webhooks;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a webhook asks of the core, and what it tells the provider. */
class WebhookRoutesTest extends ApiFixture {
  record Till(long cents) {
    @Exposed
    record Add(long cents) implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        return new Till(till.cents + cents);
      }
    }

    record Empty() implements Event<Till> {
      @Override
      public Till apply(Till till, Turn<Till> turn) {
        return new Till(0);
      }
    }
  }

  record Notice(String kind) {}

  record Payment(String kind, long amount) {}

  private static final Saga<String, Long> SALE =
      Saga.of(
          "sale", String.class, plan -> plan.awaitSignal("paid", Long.class, Duration.ofDays(1)));
  private static final WebhookVerifier SEVEN =
      (header, body, now) -> Integer.parseInt(header.apply("Signature")) == 7;

  private KeptKeys keptKeys = new KeptKeys(1, 0, System.currentTimeMillis() - 3_600_000);
  private final CountDownLatch blocked = new CountDownLatch(1);
  private final CountDownLatch released = new CountDownLatch(1);
  private final CountDownLatch interrupted = new CountDownLatch(1);
  private final App app =
      App.named("shop")
          .object("till", new Till(0))
          .saga(SALE)
          .webhook("psp", SEVEN, Notice.class, notice -> map(notice.kind()))
          .webhook("bank", SEVEN, Payment.class, payment -> map(payment.kind()))
          .webhook("raw", SEVEN, byte[].class, body -> map(new String(body, UTF_8)));

  private Delivery map(String kind) {
    Instant now = Instant.now();
    return switch (kind) {
      case "unnamed" -> Delivery.signal(SALE, "s1", "paid", 5L);
      case "call" -> Delivery.call(new Till.Add(5), "t1", "e1", now);
      case "old" -> Delivery.call(new Till.Add(5), "t1", "e1", now.minus(Duration.ofHours(2)));
      case "ahead" -> Delivery.call(new Till.Add(5), "t1", "e1", now.plus(Duration.ofHours(2)));
      case "signal" -> Delivery.signal(SALE, "s1", "paid", 5L, "e1", now);
      case "no-name" -> Delivery.signal(SALE, "s1", "paid", 5L, "", now);
      case "ignore" -> Delivery.ignore();
      case "signal-call" -> map("unnamed").orElse(map("call"));
      case "signal-old" -> map("unnamed").orElse(map("old"));
      case "signal-ignore" -> map("signal").orElse(map("ignore"));
      case "call-ignore" -> map("call").orElse(map("ignore"));
      case "old-ignore" -> map("old").orElse(map("ignore"));
      case "closed" -> Delivery.call(new Till.Empty(), "t1", "e1", now);
      case "no-id" -> Delivery.call(new Till.Add(5), "t1", "", now);
      case "wrong-signal" -> Delivery.signal(SALE, "s1", "payed", 5L, "e1", now);
      case "wrong-type" -> Delivery.signal(SALE, "s1", "paid", "5", "e1", now);
      case "reçu" -> map("call");
      case "block" -> block();
      default -> throw new AssertionError("a secret");
    };
  }

  private Delivery block() {
    blocked.countDown();
    try {
      released.await();
    } catch (InterruptedException e) {
      interrupted.countDown();
    }
    return map("call");
  }

  private void serve(Duration timeout) throws IOException {
    agree(keptKeys);
    answer(request -> ok("1"));
    webhooks = new Webhooks(app, 0, agreement, timeout);
    start(Limits.of(100, 2 << 20), null);
  }

  /** Has the ledger know no event, and leaves signals and calls to {@code receivers}. */
  private void answer(Function<Request, Response> receivers) {
    core =
        request ->
            switch (request) {
              case Request.OpenEvent open ->
                  Response.ok(
                      Json.writeRequest(
                          List.of(new OfferSequence(open.route(), 0, open.itinerary()))));
              case Request.CheckOffer unused -> Response.problem(ResultCode.REFUSED, "untaken");
              case Request.SettleOffer settle ->
                  settle.taken() ? ok("") : Response.problem(ResultCode.OUT_OF_ORDER, "withdrawn");
              default -> receivers.apply(request);
            };
  }

  private Wire.Reply post(String webhook, String body) throws IOException {
    return ask("POST /v1/webhooks/" + webhook, "", body, "signature: 7");
  }

  @Test
  void anEventIsReadInItsDeclaredCharset() throws IOException {
    serve(Duration.ofMinutes(1));
    String type = "Content-Type: application/json; charset=ISO-8859-1";

    Wire.Reply reply =
        ask("POST /v1/webhooks/psp", "", "{\"kind\":\"reçu\"}", "signature: 7", type);

    assertThat(reply.status()).as("in Latin-1, its bytes spell another kind").isEqualTo(500);
    String utf8 = "Content-Type: application/json; charset=UTF-8";
    assertThat(
            ask("POST /v1/webhooks/psp", "", "{\"kind\":\"reçu\"}", "signature: 7", utf8).status())
        .isEqualTo(200);
  }

  @Test
  void aNodeThatDoesNotKnowWhenTheLedgerBeganDeliversNothing() throws IOException {
    keptKeys = Agreement.INITIAL.keys();
    serve(Duration.ofMinutes(1));

    assertThat(post("raw", "call").status()).isEqualTo(503);
    assertThat(seen).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "signal, OK, 200, 1",
    "signal, NOT_FOUND, 404, 1",
    "signal, CONFLICT, 409, 1",
    "call, REFUSED, 422, 1",
    "ignore, OK, 200, 0",
    "ahead, OK, 200, 1",
    "old, OK, 409, 0",
    "old-ignore, OK, 409, 0",
    "signal-old, OK, 409, 0",
    "signal, GONE, 409, 1",
    "signal-ignore, GONE, 409, 1",
    "call, GONE, 409, 1",
    "unnamed, OK, 500, 0",
    "no-name, OK, 500, 0",
    "signal-ignore, CONFLICT, 200, 1",
    "signal-call, OK, 200, 1",
    "signal-call, UNKNOWN, 503, 1",
    "signal-call, BUSY, 429, 1",
    "signal-call, GONE, 409, 1",
    "signal-call, NOT_FOUND, 404, 1",
    "call-ignore, REFUSED, 200, 1",
    "call-ignore, CONFLICT, 409, 1",
    "closed, OK, 200, 1",
    "no-id, OK, 500, 0",
    "wrong-signal, OK, 500, 0",
    "wrong-type, OK, 500, 0",
    "throw, OK, 500, 0"
  })
  void anEventIsAcknowledgedOnlyIfItWasTakenOrIgnored(
      String kind, ResultCode result, int status, int requests) throws IOException {
    serve(Duration.ofMinutes(2));
    answer(request -> result.succeeded() ? ok("\"a secret\"") : Response.problem(result, "no"));

    Wire.Reply reply = post("psp", "{\"kind\": \"" + kind + "\", \"added\": [{}]}");

    assertThat(reply.status()).isEqualTo(status);
    assertThat(reply.body()).doesNotContain("secret");
    assertThat(seen).filteredOn(Request.Addressed.class::isInstance).hasSize(requests);
  }

  @Test
  void aFallbackGoesUnderTheEventsKeyAndTheWebhooksName() throws IOException {
    serve(Duration.ofMinutes(2));
    answer(
        r ->
            r instanceof Request.Invoke ? ok("null") : Response.problem(ResultCode.CONFLICT, "no"));

    assertThat(post("raw", "signal-call").body()).isEqualTo("{\"outcome\":\"delivered\"}");

    Request.Invoke call = (Request.Invoke) seen.getLast();
    assertThat(call.idempotencyKey()).isEqualTo("webhook:raw:add:e1");
    assertThat(call.caller()).isEqualTo("webhook:raw");
    assertThat(call.address()).hasToString("till/t1");
  }

  @Test
  void aBadRequestNeverReachesTheCore() throws IOException {
    serve(Duration.ofMinutes(2));
    String line = "POST /v1/webhooks/raw";

    assertThat(ask(line, "", "call", "Signature: 8").status()).isEqualTo(401);
    assertThat(ask(line, "", "call", "Signature: 7", "Signature: 7").status()).isEqualTo(401);
    assertThat(ask(line, ADMIN, "call").status()).isEqualTo(401);
    assertThat(ask("POST /v1/webhooks/psp", "", "{").status()).isEqualTo(401);
    assertThat(post("psp", "{").status()).isEqualTo(400);
    assertThat(post("psp", "null").status()).isEqualTo(400);
    assertThat(post("other", "call").status()).isEqualTo(404);
    assertThat(post("raw", "x".repeat(Request.MAX_BODY + 1)).status()).isEqualTo(413);
    assertThat(seen).isEmpty();
  }

  @Test
  void codeThatHangsIsInterruptedAndItsResultIsDropped() throws Exception {
    serve(Duration.ofMillis(200));
    do { // On a crowded machine, the time may be up before the code has begun.
      assertThat(post("raw", "block").status()).isEqualTo(503);
    } while (blocked.getCount() > 0);

    interrupted.await();
    assertThat(ask("GET /health", "", "").status()).isEqualTo(200);
    assertThat(seen).isEmpty();
  }

  @Test
  void requestsWithoutATokenLeaveTheLoopAndMostMemoryToClients() throws Exception {
    serve(Duration.ofMinutes(2));
    String large = "{\"kind\": \"block\"}" + " ".repeat(600_000);
    try (Wire slow = new Wire(port)) {
      slow.send(Wire.request("POST /v1/webhooks/psp", "", large, "Signature: 7"));
      blocked.await();

      assertThat(post("raw", "call").status()).isEqualTo(429);
      assertThat(ask("POST /v1/objects/till/t1/add", CLIENT, "{}").status()).isEqualTo(200);
      assertThat(ask("GET /health", "", "").status()).isEqualTo(200);

      released.countDown();
      assertThat(slow.read().status()).isEqualTo(200);
    }
    assertThat(post("raw", "call").status()).isEqualTo(200);
  }

  @Test
  void aRouteIsDeclaredOnce() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> app.webhook("psp", SEVEN, Notice.class, notice -> Delivery.ignore()));
  }

  @Test
  void anEventThatLacksANumberIsRefusedUnlessItIsIgnored() throws IOException {
    serve(Duration.ofMinutes(1));

    assertThat(post("bank", "{\"kind\": \"signal\", \"amount\": 5}").status()).isEqualTo(200);
    assertThat(post("bank", "{\"kind\": \"signal\"}").status()).isEqualTo(400);
    assertThat(post("bank", "{\"kind\": \"ignore\"}").status()).isEqualTo(200);
  }
}
