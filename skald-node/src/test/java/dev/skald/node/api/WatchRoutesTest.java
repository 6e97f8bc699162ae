package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import dev.skald.node.http.Answer;
import dev.skald.node.http.HttpServer;
import dev.skald.node.http.Streaming;
import dev.skald.node.security.WatchToken;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may watch, and what a stream of events says. */
class WatchRoutesTest extends ApiFixture {
  private static final String SHOP = "shop-0123456789abcdef";
  private static final String WATCH = "/v1/objects/wallet/c1/watch";
  private static final String[] EVENTS = {"Accept", "text/event-stream"};

  @BeforeEach
  void start() throws IOException {
    namedTokens = "[shop] read:wallet start:checkout " + SHOP + "\n";
    start(HttpServer.Limits.of(100, 64 << 20), null);
    core = request -> ok("{\"version\":\"a\"}");
  }

  @Test
  void aWatchTokenOpensOnlyTheWatchOfItsKey() throws Exception {
    String token = issue("wallet/c1");
    assertThat(get(WATCH + "?token=" + token).statusCode()).isEqualTo(200);
    assertThat(seen)
        .containsExactly(new Request.Watch(new Address("wallet", "c1"), false, "", 0, "shop"));

    String prolonged = token.replace("watch.", "watch.9");
    assertThat(get(WATCH + "?token=" + prolonged).statusCode()).isEqualTo(401);
    assertThat(get(WATCH + "?token=" + SHOP).statusCode()).isEqualTo(401);
    assertThat(get(WATCH).statusCode()).isEqualTo(401);
    assertThat(get("/v1/objects/wallet/c2/watch?token=" + token).statusCode()).isEqualTo(401);
    assertThat(get("/v1/objects/wallet/c1?token=" + token).statusCode()).isEqualTo(401);
    assertThat(ask("POST /v1/watch-tokens/wallet/c1", token, "").status()).isEqualTo(401);
    assertThat(seen).hasSize(1);
  }

  @Test
  void itHasNoMoreRightsThanItsIssuer() throws Exception {
    assertThat(ask("POST /v1/watch-tokens/stock/s", SHOP, "").status()).isEqualTo(403);
    assertThat(ask("GET /v1/objects/stock/s/watch", SHOP, "").status()).isEqualTo(403);
    String token = issue("checkout/c");
    assertThat(get("/v1/sagas/checkout/c/watch?token=" + token).statusCode()).isEqualTo(200);
    assertThat(get("/v1/objects/checkout/c/watch?token=" + token).statusCode()).isEqualTo(403);
  }

  @Test
  void itIsShortLived() throws Exception {
    assertThat(ask("POST /v1/watch-tokens/wallet/c1?seconds=3601", SHOP, "").status())
        .isEqualTo(400);
    WatchToken old =
        WatchToken.issue(SHOP, new Address("wallet", "c1"), System.currentTimeMillis());
    assertThat(get(WATCH + "?token=" + old.text()).body()).contains("expired");
  }

  /** So this node's clock is a day fast, or a day slow. */
  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, 86_400_000})
  void itsLifeIsCountedByItsShardsTime(long shardAhead) throws Exception {
    format = Format.V7;
    long issuedAt = System.currentTimeMillis() + shardAhead;
    shardTimeIs(issuedAt);
    String token = issue("wallet/c1");
    assertThat(token).startsWith("watch." + (issuedAt + 900_000) + ".");

    shardTimeIs(issuedAt + 800_000);
    assertThat(get(WATCH + "?token=" + token).statusCode()).isEqualTo(200);

    shardTimeIs(issuedAt + 900_000);
    assertThat(get(WATCH + "?token=" + token).statusCode()).isEqualTo(401);
    assertThat(get(WATCH + "?token=" + token, EVENTS).statusCode()).isEqualTo(401);

    core = request -> Response.problem(ResultCode.BUSY, "the time is in doubt");
    assertThat(get(WATCH + "?token=" + token).statusCode()).isEqualTo(429);
    assertThat(ask("POST /v1/watch-tokens/wallet/c1", SHOP, "").status()).isEqualTo(429);
  }

  private void shardTimeIs(long time) {
    String bounds = "{\"earliest\":%d,\"latest\":%d}".formatted(time, time);
    core = request -> ok(request instanceof Request.Time ? bounds : "{\"version\":\"a\"}");
  }

  @Test
  void onlyAListedOriginMayReadAnswersAndErrors() throws Exception {
    for (String path : new String[] {WATCH, WATCH + "?token=" + issue("wallet/c1")}) {
      assertThat(get(path, "Origin", ORIGIN).headers().firstValue("access-control-allow-origin"))
          .hasValue(ORIGIN);
      assertThat(
              get(path, "Origin", ORIGIN + ".evil")
                  .headers()
                  .firstValue("access-control-allow-origin"))
          .isEmpty();
    }
  }

  @Test
  void aStreamResumesAndShowsNothingOnceItsIssuerIsRevoked() throws Exception {
    String token = issue("wallet/c1");
    core =
        request ->
            switch (seen.size()) {
              case 1 -> ok("{\"version\":\"a\"}");
              case 2 -> ok("{\"state\":\n1,\"version\":\"b\"}");
              default -> revokeShop();
            };
    String body = get(WATCH + "?token=" + token, EVENTS[0], EVENTS[1], "Last-Event-ID", "a").body();

    assertThat(body)
        .startsWith("retry: 1000\n:\n\nid: b\ndata: {\"state\": 1,\"version\":\"b\"}\n\n")
        .contains("event: problem", "401")
        .doesNotContain("secret");
    assertThat(seen)
        .extracting(each -> ((Request.Watch) each).after())
        .containsExactly("a", "a", "b");
    assertThat(watchers.availablePermits()).isEqualTo(2);
  }

  @Test
  void aBrowserIsToldToComeBackOnlyIfThatMayHelp() throws Exception {
    core = request -> Response.problem(ResultCode.UNKNOWN, "no leader");
    assertThat(get(WATCH + "?token=" + issue("wallet/c1"), EVENTS).body())
        .startsWith("retry: 1000\nevent: problem");
    core = request -> Response.problem(ResultCode.NOT_FOUND, "no such type");
    assertThat(get(WATCH + "?token=" + issue("wallet/c1"), EVENTS).statusCode()).isEqualTo(404);
  }

  /** A browser keeps the last delay for every attempt, for as long as the node is away. */
  @Test
  void anAnswerThatCannotBeMadeEndsOnlyItsOwnStream() throws Exception {
    core = request -> ok("{}");

    assertThat(get(WATCH + "?token=" + issue("wallet/c1"), EVENTS).body())
        .contains("event: problem", "503", "could not make the answer");
    assertThat(watchers.availablePermits()).isEqualTo(2);
  }

  @Test
  void aHurriedStreamGivesItsValueAndLeavesItsBrowserASecondBetweenAttempts() {
    List<Answer> parts = new ArrayList<>();
    Streaming.Sink sink =
        new Streaming.Sink() {
          @Override
          public void write(Answer part, Runnable next) {
            parts.add(part);
            next.run();
          }

          @Override
          public void accept(Answer last) {
            parts.add(last);
          }
        };

    Answer value = new Answer(200, "{\"version\":\"a\"}".getBytes(UTF_8), Map.of());
    EventStream.Poll poll = (after, wait, done) -> done.accept(value);
    new EventStream("", poll, () -> true, sink, part -> part, () -> {}).next();

    assertThat(parts)
        .map(part -> new String(part.body(), UTF_8))
        .containsExactly("retry: 1000\nid: a\ndata: {\"version\":\"a\"}\n\n", "retry: 1000\n\n");
  }

  @Test
  void aFullNodeRefusesAtOnce() throws Exception {
    watchers.drainPermits();
    assertThat(ask("GET " + WATCH, SHOP, "").status()).isEqualTo(429);
    assertThat(get(WATCH + "?token=" + issue("wallet/c1"), EVENTS).body())
        .contains("event: problem", "429");
    assertThat(seen).isEmpty();
  }

  @Test
  void aStreamThatFindsTheNodesMemoryFullIsToldSoAsAnEvent() throws Exception {
    start(HttpServer.Limits.of(100, 1 << 20), null);
    String token = issue("wallet/c1");
    gate = new CompletableFuture<>();
    try (Wire filler = new Wire(port)) {
      filler.send(Wire.request("POST /v1/objects/wallet/c1/add", CLIENT, "1".repeat(1_047_000)));
      await().until(() -> !seen.isEmpty());

      HttpResponse<String> stream =
          get(WATCH + "?token=" + token, EVENTS[0], EVENTS[1], "Origin", ORIGIN);

      assertThat(stream.statusCode()).isEqualTo(200);
      assertThat(stream.body()).contains("event: problem", "429");
      assertThat(stream.headers().firstValue("access-control-allow-origin")).contains(ORIGIN);
    }
  }

  private Response revokeShop() {
    try {
      Files.writeString(dir.resolve("client"), CLIENT);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
    guard.clients().reload();
    return ok("{\"state\":\"secret\",\"version\":\"c\"}");
  }

  private String issue(String address) throws IOException {
    String body = ask("POST /v1/watch-tokens/" + address, SHOP, "").body();
    return Json.tree(body.getBytes(UTF_8)).path("token").asString();
  }

  private HttpResponse<String> get(String path, String... headers) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(
          (headers.length == 0 ? request : request.headers(headers)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
