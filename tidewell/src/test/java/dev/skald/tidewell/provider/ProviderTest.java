package dev.skald.tidewell.provider;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.model.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@Timeout(60)
class ProviderTest {
  private static final String CHARGE = "{'reference':'o1','amount':500,'card':'ok'}";

  private final Provider provider = Provider.start(0);
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AfterEach
  void stop() {
    client.shutdownNow();
    provider.close();
  }

  @Test
  void aKeyMovesMoneyOnce() throws Exception {
    HttpResponse<String> first = charge("a");
    assertThat(first.statusCode()).isEqualTo(200);
    assertThat(charge("a").body()).isEqualTo(first.body());
    assertThat(post("/v1/charges", "a", CHARGE.replace("500", "501")).statusCode()).isEqualTo(422);
    assertThat(summary().path("netAmount").asLong()).isEqualTo(500);

    String refund = "{'charge':'" + json(first.body()).path("id").asString() + "'}";
    HttpResponse<String> refunded = post("/v1/refunds", "r", refund);
    assertThat(refunded.statusCode()).isEqualTo(200);
    assertThat(post("/v1/refunds", "r", refund).body()).isEqualTo(refunded.body());
    assertThat(post("/v1/refunds", "other", refund).statusCode()).isEqualTo(400);
    assertThat(post("/v1/refunds", "x", "{'charge':'nope'}").statusCode()).isEqualTo(404);
    assertThat(summary().path("netAmount").asLong()).isZero();
    assertThat(summary().path("badCalls").asLong()).isEqualTo(3);
    assertThat(ledger()).singleElement().matches(line -> line.path("refunded").asBoolean());
  }

  @Test
  void http2IsOfferedOnlyWhenAskedFor() throws Exception {
    assertThat(charge("a").headers().firstValue("upgrade")).isEmpty();
    set("{'http2':true}");
    assertThat(charge("b").headers().firstValue("upgrade")).contains("h2c");
  }

  @Test
  void aDeclineIsFinal() throws Exception {
    assertThat(post("/v1/charges", "a", CHARGE.replace("ok", "declined")).statusCode())
        .isEqualTo(402);
    set("{'declineShare':1}");
    assertThat(charge("b").statusCode()).isEqualTo(402);
    set("{}");
    assertThat(charge("b").statusCode()).isEqualTo(402);
    assertThat(ledger()).hasSize(2).allMatch(line -> line.path("id").isNull());
  }

  @ParameterizedTest
  @CsvSource({"conflictShare,409,0", "failBeforeShare,500,0", "failAfterShare,500,1"})
  void aFailureSettlesNothing(String setting, int status, int charges) throws Exception {
    set("{'" + setting + "':1}");
    assertThat(charge("a").statusCode()).isEqualTo(status);
    assertThat(summary().path("charges").asInt()).isEqualTo(charges);
    set("{}");
    assertThat(charge("a").statusCode()).isEqualTo(200);
    assertThat(summary().path("charges").asInt()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'lostReplyShare':1}", "{'lateShare':1,'lateMs':100}"})
  void moneyMovesWithoutAnAnswer(String settings) throws Exception {
    set(settings);
    assertThatThrownBy(() -> charge("a")).isInstanceOf(IOException.class);
    while (summary().path("pending").asInt() > 0) {
      Thread.sleep(10);
    }
    assertThat(summary().path("charges").asInt()).isEqualTo(1);
  }

  @Test
  void aKeyUnderWayGets409() throws Exception {
    set("{'latencyMedianMs':3600000}");
    client.sendAsync(request("/v1/charges", "a", CHARGE), HttpResponse.BodyHandlers.discarding());
    while (ledger().isEmpty()) {
      Thread.sleep(10);
    }
    assertThat(charge("a").statusCode()).isEqualTo(409);
  }

  @Test
  void theLedgerSaysHowLongACallWasHeld() throws Exception {
    set("{'latencyMedianMs':30}");
    charge("a");
    charge("a");
    assertThat(ledger().getFirst().path("heldMicros").asLong()).isGreaterThanOrEqualTo(60_000);
  }

  @Test
  void theRateIsLimited() throws Exception {
    set("{'maxPerSecond':0.001}");
    assertThat(charge("a").statusCode()).isEqualTo(200);
    HttpResponse<String> refused = charge("b");
    assertThat(refused.statusCode()).isEqualTo(429);
    assertThat(refused.headers().firstValue("Retry-After")).hasValue("1");
    assertThat(total("callsPerSecond")).isEqualTo(2);
    assertThat(summary().path("throttled").asInt()).isEqualTo(1);
  }

  @Test
  void onlyRepeatsThatSettleNothingAreFailedRetries() throws Exception {
    set("{'failBeforeShare':1}");
    charge("a");
    charge("a");
    charge("a");
    set("{}");
    charge("a");
    assertThat(total("failedRetriesPerSecond")).isEqualTo(2);
  }

  @Test
  void aPeakMayStraddleTwoSeconds() {
    Seconds seconds = new Seconds();
    LongStream.of(100, 900, 900, 1100, 1100, 1899, 1900, 100_000).forEach(seconds::add);
    assertThat(seconds.counts(2000)).containsExactly(3, 4, 0);
    assertThat(seconds.peaks(2000)).containsExactly(3, 5, 0);
    assertThat(seconds.peaks(100_000)[100]).isEqualTo(1);
  }

  @Test
  void latencyHasItsMedianAndP99() {
    Behaviour behaviour = new Behaviour(20, 200, 0, 0, 0, 0, 0, 0, 0, 0, false);
    RandomGenerator random = new SplittableRandom(1);
    long[] millis =
        IntStream.range(0, 100_000)
            .mapToLong(i -> behaviour.drawLatencyNanos(random) / 1_000_000)
            .sorted()
            .toArray();
    assertThat(millis[50_000]).isBetween(19L, 21L);
    assertThat(millis[99_000]).isBetween(185L, 215L);
  }

  @Test
  void pipelinedCallsAreAnsweredInOrderAndAllReachTheLedger() throws Exception {
    set("{'latencyMedianMs':1,'latencyP99Ms':10}");
    int calls = 1200;
    StringBuilder requests = new StringBuilder();
    for (int i = 0; i < calls; i++) {
      requests.append("POST /v1/charges HTTP/1.1\r\nIdempotency-Key: k").append(i);
      requests.append(i == calls - 1 ? "\r\nConnection: close" : "");
      requests.append("\r\nContent-Length: ").append(CHARGE.length()).append("\r\n\r\n");
      requests.append(CHARGE.replace('\'', '"'));
    }
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), provider.uri().getPort())) {
      socket.getOutputStream().write(requests.toString().getBytes(UTF_8));
      String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(Pattern.compile("ch_\\w+").matcher(answers).results().map(id -> id.group()))
          .hasSize(calls)
          .containsExactlyElementsOf(ledger().stream().map(l -> l.path("id").asString()).toList());
    }
  }

  @Test
  void badInputIsRefused() throws Exception {
    assertThat(charge("").statusCode()).isEqualTo(400);
    assertThat(post("/v1/charges", "a", CHARGE.replace("500", "-1")).statusCode()).isEqualTo(400);
    assertThat(put("{'lateShare':2}").body()).contains("lateShare must be from 0 to 1");
    assertThat(put("{'late':1}").body()).contains("is unknown");
    assertThat(ledger()).isEmpty();
    assertThatThrownBy(() -> Provider.start(provider.uri().getPort()))
        .hasMessageContaining("can't listen");
  }

  private HttpResponse<String> charge(String key) throws Exception {
    return post("/v1/charges", key, CHARGE);
  }

  private HttpResponse<String> post(String path, String key, String body) throws Exception {
    return send(request(path, key, body));
  }

  private HttpRequest request(String path, String key, String body) {
    return at(path).header("Idempotency-Key", key).POST(publish(body)).build();
  }

  private void set(String settings) throws Exception {
    assertThat(put(settings).statusCode()).isEqualTo(200);
  }

  private HttpResponse<String> put(String settings) throws Exception {
    return send(at("/admin/settings").PUT(publish(settings)).build());
  }

  private JsonNode summary() throws Exception {
    return json(send(at("/admin/summary").build()).body());
  }

  private int total(String series) throws Exception {
    return summary().path(series).valueStream().mapToInt(JsonNode::asInt).sum();
  }

  private List<JsonNode> ledger() throws Exception {
    return send(at("/admin/ledger").build()).body().lines().map(ProviderTest::json).toList();
  }

  private HttpRequest.Builder at(String path) {
    return HttpRequest.newBuilder(provider.uri().resolve(path));
  }

  private HttpResponse<String> send(HttpRequest request) throws Exception {
    return client.send(request, HttpResponse.BodyHandlers.ofString());
  }

  private static HttpRequest.BodyPublisher publish(String body) {
    return HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'));
  }

  private static JsonNode json(String text) {
    return Json.tree(text.getBytes(UTF_8));
  }
}
