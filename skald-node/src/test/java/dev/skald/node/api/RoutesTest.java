package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.node.http.HttpServer;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class RoutesTest extends ApiFixture {
  private static final String CALL = "POST /v1/objects/t/k/h";
  private static final String ENTRY = "{\"type\":\"t\",\"key\":\"k\",\"handler\":\"h\"";

  private static String describe(Request request) {
    Address to = ((Request.Addressed) request).address();
    String detail =
        switch (request) {
          case Request.Invoke call -> call.handler() + " 0";
          case Request.Journal page -> page.cursor() + " " + page.limit();
          case Request.Signal signal -> signal.name() + " 0";
          case Request.Resolve resolve -> resolve.callKey() + " 0";
          default -> " " + request.waitMillis();
        };
    String operation = request.getClass().getSimpleName().toUpperCase(Locale.ROOT);
    return operation + " " + to.type() + " " + to.key() + " " + detail;
  }

  @BeforeEach
  void start() throws IOException {
    start(HttpServer.Limits.of(100, 1 << 20), null);
  }

  @ParameterizedTest
  @CsvSource({
    "POST /v1/objects/t/a%2Fb+%C3%A9%25/h, INVOKE t a/b+é% h 0",
    "POST /v1/objects/t/é/journal, INVOKE t é journal 0",
    "GET http://test/v1/objects/t/journal?x, READ t journal  0",
    "GET /v1/objects/t/k/journal?limit=7&cursor=a%26b, JOURNAL t k a&b 7",
    "GET /v1/sagas/t/k/journal, JOURNAL t k  100",
    "PUT /v1/sagas/t/k, START t k  0",
    "GET /v1/sagas/t/k, INSPECT t k  0",
    "POST /v1/sagas/t/k/signals/paid, SIGNAL t k paid 0",
    "POST /v1/sagas/t/k/cancel, CANCEL t k  0",
    "POST /v1/admin/retry/t/k, RETRY t k  11000",
    "POST /v1/admin/resolve/t/k/a%2F1, RESOLVE t k a/1 0"
  })
  void routesBecomeRequests(String line, String expected) throws IOException {
    assertThat(ask(line, ADMIN, "").status()).isEqualTo(200);
    Request r = seen.getFirst();
    assertThat(describe(r)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "GET /v1/objects/t/%zz, X: 1, 400",
    "GET /v1/objects/t/a%2, X: 1, 400",
    "GET /v1/objects/t/%FF, X: 1, 400",
    "GET /v1/objects/t/%C0%AF, X: 1, 400",
    "GET /v1/objects/t/%ED%A0%80, X: 1, 400",
    "GET /v1/objects/t/k/schedules?limit=0, X: 1, 400",
    "GET /v1/objects/t/k/schedules?limit=99999999999999999999, X: 1, 400",
    "PUT /v1/sagas/t/k, Prefer: wait=-1, 400",
    "PUT /v1/sagas/t/k, Prefer: wait, 400",
    "POST /v1/objects/t/k/h, Idempotency-Key:, 400",
    "POST /v1/objects/t/k/h, Content-Encoding: gzip, 415",
    "POST /v1/objects/t/k/h, Content-Length: 5, 400",
    "POST /v1/batch, Idempotency-Key: k, 400",
    "POST /v1/batch?history=another, Skald-After: k, 400",
    "POST /v1/batch?history=another, X: 1, 503",
    "GET /v1/objects/t/bob, Skald-Path: /v1/objects/t/x%2F..%2Fbob, 400",
    "GET /v1/objects/t/k/schedules, Skald-Path: /v1/objects/t/k%2Fschedules, 400",
    "GET /v1/objects, X: 1, 404",
    "GET /v1/objects/t, X: 1, 403",
    "GET /console/..%2Fnode.key, X: 1, 404",
    "DELETE /v1/sagas/t/k, X: 1, 405",
    "GET /metrics, X: 1, 403",
    "POST /v1/admin/assume-lost/n2, X: 1, 403"
  })
  void wrongRequestsGetAProblemAndNeverReachTheCore(String line, String header, int status)
      throws IOException {
    Wire.Reply reply = ask(line, CLIENT, "", header);
    assertThat(reply.status()).isEqualTo(status);
    assertThat(reply.headers()).containsEntry("content-type", "application/problem+json");
    assertThat(json(reply).get("detail").asString()).isNotEmpty();
    assertThat(seen).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "wrong", CLIENT + "0", "client-0123456789abcde"})
  void onlyHealthAndTheConsoleNeedNoToken(String token) throws IOException {
    for (String line : List.of(CALL, "GET /metrics", "GET /v1/routes", "GET /nothing")) {
      Wire.Reply reply = ask(line, token, "");
      assertThat(reply.status()).isEqualTo(401);
      assertThat(reply.headers()).containsEntry("www-authenticate", "Bearer");
    }
    assertThat(ask("GET /health", token, "").status()).isEqualTo(200);
    assertThat(ask("GET /health/alive", token, "").status()).isEqualTo(200);
    assertThat(ask("GET /health/safe-to-stop", token, "").status()).isEqualTo(200);
    assertThat(ask("GET /health/steady", token, "").status()).isEqualTo(200);
    assertThat(ask("GET /", token, "").headers()).containsEntry("location", "/console");
    assertThat(seen).isEmpty();
  }

  @Test
  void headersReachTheCore() throws IOException {
    String trace = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-0";
    ask(CALL, CLIENT, "{}", "idempotency-key: é%1", "Skald-After: a", "traceparent: " + trace + 1);
    ask("PUT /v1/sagas/t/k", CLIENT, "{}", "Prefer: x, Wait=\"9\"", "traceparent: " + trace + 0);
    ask("PUT /v1/sagas/t/k", CLIENT, "{}", "Prefer: wait=99999999999", "traceparent: junk");

    Request.Invoke call = (Request.Invoke) seen.getFirst();
    assertThat(call.idempotencyKey()).isEqualTo("é%1");
    assertThat(call.after()).isEqualTo("a");
    assertThat(call.trace()).isEqualTo(trace + 1);
    assertThat(seen.subList(1, 3))
        .extracting(r -> ((Request.Start) r).trace())
        .containsExactly("", "");
    assertThat(seen).extracting(Request::waitMillis).containsExactly(0, 9000, 60_000);
    assertThat(ask(CALL, CLIENT, "", "Idempotency-Key: a", "Idempotency-Key: b").status())
        .isEqualTo(400);
  }

  @Test
  void busyAnswersSayWhenToRetry() throws IOException {
    core = request -> Response.problem(ResultCode.BUSY, "busy");
    assertThat(ask(CALL, CLIENT, "").headers()).containsEntry("retry-after", "1");
    Wire.Reply batch = ask("POST /v1/batch", CLIENT, "[" + ENTRY + "}]");
    assertThat(batch.headers()).containsEntry("retry-after", "1");
    assertThat(json(batch).get(0).get("status").intValue()).isEqualTo(429);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{ \"a\": [1, \"é}\\\"\"] }", "[]", "\"é\"", "-1.50e3", "7", "0", "true"})
  void aBatchPassesEachBodyOnByteForByte(String body) throws IOException {
    String first = "{\"body\":" + body + ",\"after\":\"a\"," + ENTRY.substring(1) + "}";
    String last = ENTRY + ",\"idempotencyKey\":\"i\",\"body\" : " + body + " }";
    Wire.Reply reply =
        ask("POST /v1/batch", CLIENT, "\uFEFF[" + first + ",\r\n" + ENTRY + "}," + last + "]");

    String answer = "{\"status\":200,\"body\":%s}";
    assertThat(reply.body())
        .isEqualTo("[%s,%s,%1$s]", answer.formatted(body), answer.formatted("null"));
    assertThat(seen)
        .map(Request.Invoke.class::cast)
        .extracting(r -> r.after() + r.idempotencyKey())
        .containsExactly("a", "", "i");
  }

  @Test
  void aBatchForCrowdedShardsIsRefusedWithMostOfItUnread() throws IOException {
    String call = "{\"type\":\"t\",\"key\":\"crowded\",\"handler\":\"h\"},";

    Wire.Reply reply = ask("POST /v1/batch", CLIENT, "[" + call.repeat(20) + "not JSON");

    assertThat(reply.status()).isEqualTo(429);
    assertThat(seen).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{}",
        "[",
        "[1]",
        "[] []",
        "[{\"type\":\"t\",\"key\":\"k\"}]",
        "[" + ENTRY,
        "[" + ENTRY + "}",
        "[" + ENTRY + "},]",
        "[" + ENTRY + ",\"key\":\"other\"}]",
        "[" + ENTRY + ",\"idempotency_key\":\"i\"}]",
        "[" + ENTRY + ",\"refuseInvalid\":\"true\"}]",
        "[" + ENTRY + ",\"idempotencyKey\":1}]",
        "[" + ENTRY + ",\"idempotencyKey\":\"\"}]",
        "[" + ENTRY + "}," + ENTRY + ",\"body\":{]}]"
      })
  void aMalformedBatchIsRefusedWhole(String batch) throws IOException {
    assertThat(ask("POST /v1/batch", CLIENT, batch).status()).isEqualTo(400);
    assertThat(seen).isEmpty();
  }

  @Test
  void aLongNameOrNumberInOneBodyIsLeftToThatCall() throws IOException {
    String body = "{\"" + "n".repeat(2000) + "\":" + "9".repeat(2000) + "}";
    assertThat(batch(2, body).status()).isEqualTo(200);
    assertThat(seen).hasSize(2);
  }

  @Test
  void everyAnswerThatTheCoreHasKeptIsSent() throws IOException {
    Response mebibyte = Response.ok(Json.write("x".repeat(Request.MAX_BODY - 2)));
    core = request -> mebibyte;
    JsonNode answers = json(batch(70, "1"));
    assertThat(answers).hasSize(70).allMatch(answer -> answer.path("status").intValue() == 200);
  }

  @Test
  void batchesHaveLimits() throws IOException {
    String mebibyte = '"' + "x".repeat(Request.MAX_BODY - 2) + '"';
    assertThat(batch(0, "1").body()).isEqualTo("[]");
    assertThat(batch(1001, "1").status()).isEqualTo(413);
    assertThat(batch(1, "[" + mebibyte + "]").status()).isEqualTo(413);
    assertThat(batch(16, mebibyte).status()).isEqualTo(413);
    assertThat(batch(1, "[".repeat(100_000) + "]".repeat(100_000)).status()).isEqualTo(400);
    assertThat(seen).isEmpty();
    assertThat(json(batch(1000, "1"))).hasSize(1000);
    assertThat(json(batch(15, mebibyte))).hasSize(15);
  }

  @Test
  void listsWalkEveryShardOnceAndNameThoseThatDoNotAnswer() throws IOException {
    Topology topology = Topology.even(1, 40);
    core =
        r -> {
          // Shards whose id ends in 2 have a second page, from the next hash on.
          int from = r.hash();
          ShardSpec shard = topology.shardOf(from);
          boolean more = from == shard.id() && from % 10 == 2;
          List<JsonObject> rows =
              Stream.of(
                      more
                          ? new String[] {"a", "b"}
                          : new String[] {from == shard.id() ? "c" : "d"})
                  .map(row -> new JsonObject().text("id", shard.id() + row))
                  .toList();
          return from == 0
              ? Response.problem(ResultCode.UNKNOWN, "no leader")
              : Response.ok(
                  Cursors.page("sagas", rows, Cursors.before(more ? from + 1 : shard.end())));
        };
    List<String> rows = new ArrayList<>();
    List<Integer> unavailable = new ArrayList<>();
    String cursor = "";
    while (cursor != null) {
      JsonNode page =
          json(ask("GET /v1/admin/running?partial=true&limit=3&cursor=" + cursor, ADMIN, ""));
      assertThat(page.get("sagas")).hasSizeLessThanOrEqualTo(3);
      page.get("sagas").forEach(row -> rows.add(row.get("id").asString()));
      page.get("unavailable").forEach(shard -> unavailable.add(shard.intValue()));
      cursor = page.get("next").stringValue(null);
    }

    long paged = rows.stream().filter(row -> row.endsWith("2d")).count();
    assertThat(paged).isPositive();
    assertThat(rows).doesNotHaveDuplicates().hasSize(39 + 2 * (int) paged);
    assertThat(unavailable).containsExactly(0);
    for (String list : List.of("admin/running", "admin/stalled", "objects/wallet", "sagas/sale")) {
      assertThat(ask("GET /v1/" + list, ADMIN, "").status()).as(list).isEqualTo(503);
      assertThat(ask("GET /v1/" + list + "?partial=true", ADMIN, "").status()).isEqualTo(200);
    }
    assertThat(ask("GET /v1/admin/stalled?cursor=40.", ADMIN, "").status()).isEqualTo(400);
    assertThat(ask("GET /v1/admin/stalled?cursor=QAAAAA", ADMIN, "").status()).isEqualTo(400);
  }

  private Wire.Reply batch(int calls, String body) throws IOException {
    List<String> entries = Collections.nCopies(calls, ENTRY + ",\"body\":" + body + "}");
    return ask("POST /v1/batch", CLIENT, "[" + String.join(",", entries) + "]");
  }

  private static JsonNode json(Wire.Reply reply) {
    return Json.mapper().readTree(reply.body().getBytes(UTF_8));
  }

  @Test
  void aRemovedNodeTakesNoToken() throws IOException {
    removed = true;
    assertThat(ask("POST /v1/objects/t/k/h", CLIENT, "1").status()).isEqualTo(503);
    assertThat(ask("GET /v1/admin/nodes", ADMIN, "").status()).isEqualTo(503);
    assertThat(seen).isEmpty();
  }

  @Test
  void aNodeThatLacksItsTokenFileSendsClientsElsewhereUntilItIsBack() throws IOException {
    Files.move(dir.resolve("client"), dir.resolve("away"));
    guard.clients().reload();
    guard.clients().reload();
    assertThat(ask("POST /v1/objects/t/k/h", CLIENT, "1").status()).isEqualTo(503);
    assertThat(ask("POST /v1/objects/t/k/h", CLIENT + "x", "1").status()).isEqualTo(401);
    assertThat(seen).isEmpty();

    Files.move(dir.resolve("away"), dir.resolve("client"));
    guard.clients().reload();
    assertThat(ask("POST /v1/objects/t/k/h", CLIENT, "1").status()).isEqualTo(200);
  }

  @Test
  void aFolderInPlaceOfTheTokenFileListsNoToken() throws IOException {
    Files.delete(dir.resolve("client"));
    Files.createDirectory(dir.resolve("client"));
    guard.clients().reload();
    guard.clients().reload();
    assertThat(ask("POST /v1/objects/t/k/h", CLIENT, "1").status()).isEqualTo(503);
  }
}
