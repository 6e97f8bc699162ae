package dev.skald.system;

import static dev.skald.system.RealCluster.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.system.RealCluster.Answer;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Tidewell over HTTP, on three node processes and the simulated provider. */
@Timeout(120)
class ContractTest {
  /** Only the tests of bad input use this cart's objects, so those must never change. */
  private static final String GUARDED_CART = cart("guarded", 1, 1, 1, "ok", "GB");

  private static RealCluster cluster;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = RealCluster.up(dir);
    stockUp("guarded");
  }

  @AfterAll
  static void stop() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void objectsStartInTheirInitialState() throws Exception {
    assertThat(cluster.state("stock/new")).isEqualTo(json("{'available':0,'reserved':0}"));
    assertThat(cluster.state("wallet/new")).isEqualTo(json("{'balance':0,'spent':0}"));
    assertThat(cluster.state("order/new")).isEqualTo(json("{'shipment':null}"));
    assertThat(cluster.state("customer/new"))
        .isEqualTo(json("{'events':0,'digest':0,'sent':0,'remindersFired':0,'reminders':[]}"));
    assertThat(cluster.insist("GET", "/v1/sagas/checkout/new", "").status()).isEqualTo(404);
  }

  @Test
  void aCheckoutCompletesOnce() throws Exception {
    stockUp("a");
    long charged = netCharged();
    String cart = cart("a", 2, 500, 1500, "ok", "GB");
    for (int node = 0; node < 3; node++) {
      assertThat(cluster.runSaga("checkout/a", cart)).isEqualTo("completed");
    }
    assertProblem(cluster.insist("PUT", "/v1/sagas/checkout/a", cart.replace("500", "501")), 409);

    assertThat(cluster.state("stock/a")).isEqualTo(json("{'available':7,'reserved':3}"));
    assertThat(cluster.state("wallet/a")).isEqualTo(json("{'balance':500,'spent':500}"));
    JsonNode shipment = cluster.state("order/a").path("shipment");
    assertThat(shipment.path("chargeId").asString()).startsWith("ch_");
    for (String field : List.of("customer", "lines", "walletAmount", "cardAmount")) {
      assertThat(shipment.path(field)).isEqualTo(json(cart).path(field));
    }
    assertThat(netCharged() - charged).isEqualTo(1500);
  }

  @Test
  void aCheckoutWithoutACardAmountIsPolledAndChargesNothing() throws Exception {
    stockUp("b");
    long calls = cluster.providerSummary().path("calls").asLong();
    Answer started =
        cluster.insist("PUT", "/v1/sagas/checkout/b", cart("b", 1, 5, 0, "declined", "GB"));
    assertThat(started.status()).isEqualTo(202);
    assertThat(started.sagaStatus()).isEqualTo("running");
    Answer now;
    do {
      now = cluster.insist("GET", "/v1/sagas/checkout/b", "");
    } while (now.sagaStatus().equals("running"));
    assertThat(now.sagaStatus()).isEqualTo("completed");
    assertThat(cluster.state("order/b").path("shipment").path("chargeId").isNull()).isTrue();
    assertThat(cluster.providerSummary().path("calls").asLong()).isEqualTo(calls);
  }

  @ParameterizedTest
  @CsvSource({
    "noStock, 10, 500, ok, GB",
    "noMoney, 2, 1001, ok, GB",
    "declined, 2, 500, declined, GB",
    "noShipping, 2, 500, ok, ZZ"
  })
  void aRefusedStepUndoesTheRest(String id, int quantity, int wallet, String card, String country)
      throws Exception {
    stockUp(id);
    long charged = netCharged();
    assertThat(cluster.runSaga("checkout/" + id, cart(id, quantity, wallet, 700, card, country)))
        .isEqualTo("compensated");
    assertUntouched(id);
    assertThat(netCharged()).isEqualTo(charged);
  }

  @Test
  void anIdempotencyKeyHasOneEffect() throws Exception {
    String path = "/v1/objects/wallet/keyed/deposit";
    for (String body : List.of("{'amount':5}", "{ 'amount' : 5 }", "\uFEFF{'amount':5}\r\n")) {
      assertThat(cluster.insist("POST", path, body, "Idempotency-Key", "k").status())
          .isEqualTo(200);
    }
    assertProblem(cluster.insist("POST", path, "{'amount':6}", "Idempotency-Key", "k"), 409);
    assertThat(cluster.state("wallet/keyed").path("balance").asLong()).isEqualTo(5);
  }

  @Test
  void aFullBatchIsHandledAndForwardedInOrder() throws Exception {
    long digest = 0;
    List<String> calls = new ArrayList<>();
    for (int seq = 1; seq <= 1000; seq++) {
      digest = (digest * 31 + seq) % 1_000_000_007;
      calls.add(
          ("{'type':'customer','key':'from','handler':'track',"
                  + "'body':{'seq':%s,'forwardTo':'to'},'idempotencyKey':'t%s'}")
              .formatted(seq, seq));
    }
    List<Integer> statuses;
    do {
      Answer batch = cluster.insist("POST", "/v1/batch", calls.toString());
      statuses = batch.body().valueStream().map(entry -> entry.path("status").asInt()).toList();
    } while (statuses.contains(429) || statuses.contains(503));
    assertThat(statuses).hasSize(1000).containsOnly(200);
    assertThat(cluster.state("customer/from").path("digest").asLong()).isEqualTo(digest);
    assertThat(await("customer/to", "events", 1000).path("digest").asLong()).isEqualTo(digest);

    calls.add(calls.getFirst().replace("'t1'", "'t1001'"));
    assertThat(cluster.send("POST", "/v1/batch", calls.toString()).status()).isIn(400, 413);
    assertThat(cluster.state("customer/from").path("sent").asLong()).isEqualTo(1000);
  }

  @Test
  void aReminderFiresAndIsNotEarly() throws Exception {
    long due = System.currentTimeMillis() + 700;
    cluster.call("customer/reminded/remind", "{'id':'r','at':" + due + "}");
    JsonNode reminder = await("customer/reminded", "remindersFired", 1).path("reminders").path(0);
    assertThat(reminder.path("id").asString()).isEqualTo("r");
    assertThat(reminder.path("dueAt").asLong()).isEqualTo(due);
    assertThat(reminder.path("firedAt").asLong()).isBetween(due, System.currentTimeMillis());
  }

  @Test
  void keysAreText() throws Exception {
    String key = "a/b \uD83D\uDE00<'%";
    String encoded = URLEncoder.encode(key, UTF_8).replace("+", "%20");
    cluster.call(
        "customer/text/track", "{'seq':1,'forwardTo':'" + key.replace("'", "\\u0027") + "'}");
    assertThat(await("customer/" + encoded, "events", 1).path("digest").asLong()).isEqualTo(1);
  }

  @Test
  void aLongMayBeSentAsAStringOfDigits() throws Exception {
    String path = "/v1/objects/wallet/quoted/deposit";
    for (String body : List.of("{'amount':'9007199254740993'}", "{'amount':9007199254740993}")) {
      assertThat(cluster.insist("POST", path, body, "Idempotency-Key", "k").status())
          .isEqualTo(200);
    }
    assertThat(cluster.state("wallet/quoted").path("balance").asLong())
        .isEqualTo(9007199254740993L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          wallet/guarded/deposit | {'amount':                        | 400 | JSON
          wallet/guarded/deposit | {'amount':1}{'amount':1}          | 400 | JSON
          wallet/guarded/deposit | {}                                | 400 | amount
          wallet/guarded/deposit | ``                                | 400 | amount
          wallet/guarded/deposit | {'amount':1,'amount':2}           | 400 | amount
          wallet/guarded/deposit | {'amount':1,'bonus':2}            | 400 | bonus
          wallet/guarded/deposit | {'amount':-1}                     | 400 | negative
          wallet/guarded/deposit | {'amount':1.5}                    | 400 | whole number
          wallet/guarded/deposit | {'amount':'1x'}                   | 400 | whole number
          wallet/guarded/deposit | {'amount':9223372036854775808}    | 400 | range
          wallet/guarded/deposit | {'amount':9223372036854775807}    | 422 | overflow
          stock/guarded/restock  | {'quantity':-1}                   | 400 | negative
          stock/guarded/restock  | {'quantity':9223372036854775807}  | 422 | overflow
          purse/guarded/deposit  | {'amount':1}                      | 404 | purse
          wallet/guarded/steal   | {'amount':1}                      | 404 | steal
          """)
  void aBadCallChangesNothing(String handler, String body, int status, String detail)
      throws Exception {
    Answer answer = cluster.insist("POST", "/v1/objects/" + handler, body);
    assertProblem(answer, status);
    assertThat(answer.body().path("detail").asString()).contains(detail);
    assertUntouched("guarded");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          stock/guarded/reserve      | {'quantity':1}
          stock/guarded/reserve.undo | {'quantity':1}
          stock/guarded/reserve/undo | {'quantity':1}
          stock/guarded/undo         | {'quantity':1}
          wallet/guarded/debit       | {'amount':1}
          order/guarded/ship         | {}
          customer/guarded/fire      | {'id':'r','dueAt':0}
          """)
  void stepsAndUndosAreClosedToClients(String handler, String body) throws Exception {
    assertThat(cluster.insist("POST", "/v1/objects/" + handler, body).status()).isIn(403, 404);
    String[] path = handler.split("/", 3);
    String batch =
        "[{'type':'%s','key':'%s','handler':'%s','body':%s}]"
            .formatted(path[0], path[1], path[2], body);
    assertThat(cluster.insist("POST", "/v1/batch", batch).body().path(0).path("status").asInt())
        .isIn(403, 404);
    assertUntouched("guarded");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'card':'ok',     | ``                                 | card
          'quantity':1     | 'quantity':-1                      | quantity
          'walletAmount':1 | 'walletAmount':-1                  | walletAmount
          'cardAmount':1   | 'cardAmount':-1                    | cardAmount
          'cardAmount':1   | 'cardAmount':9223372036854775807   | overflow
          'sku':'guarded'  | 'sku':''                           | sku
          \\[.*\\]         | []                                 | lines
          \\[.*\\]         | [null]                             | lines[0]
          .$               | ``                                 | JSON
          """)
  void aBadCartStartsNothing(String pattern, String replacement, String detail) throws Exception {
    Answer answer =
        cluster.insist(
            "PUT", "/v1/sagas/checkout/guarded", GUARDED_CART.replaceFirst(pattern, replacement));
    assertProblem(answer, 400);
    assertThat(answer.body().path("detail").asString()).contains(detail);
    assertUntouched("guarded");
  }

  @Test
  void aCartMayHaveAThousandLinesAndNoMore() throws Exception {
    cluster.call("stock/big/restock", "{'quantity':1000}");
    IntFunction<String> cart =
        lines ->
            cart("big", 1, 0, 0, "ok", "GB")
                .replaceFirst(
                    "\\[.*\\]",
                    Collections.nCopies(lines, "{'sku':'big','quantity':1}").toString());
    assertProblem(cluster.insist("PUT", "/v1/sagas/checkout/big", cart.apply(1001)), 400);
    assertThat(cluster.runSaga("checkout/big", cart.apply(1000))).isEqualTo("completed");
    assertThat(cluster.state("stock/big")).isEqualTo(json("{'available':0,'reserved':1000}"));
  }

  @Test
  void oversizedAndDeepBodiesAndUnknownSagasAreRefused() throws Exception {
    String huge = GUARDED_CART.replace("text", "x".repeat(2 << 20));
    assertProblem(cluster.send("PUT", "/v1/sagas/checkout/guarded", huge), 413);
    assertProblem(cluster.insist("PUT", "/v1/sagas/checkout/guarded", "[".repeat(100_000)), 400);
    assertProblem(cluster.insist("PUT", "/v1/sagas/heist/guarded", GUARDED_CART), 404);
    assertUntouched("guarded");
  }

  @Test
  void onlyHealthNeedsNoToken() throws Exception {
    String deposit = "/v1/objects/wallet/guarded/deposit";
    assertThat(cluster.send(cluster.request("GET", "/health", "")).status()).isEqualTo(200);
    assertProblem(cluster.send(cluster.request("POST", deposit, "{'amount':1}")), 401);
    assertProblem(
        cluster.send(
            cluster.request("POST", deposit, "{'amount':1}", "Authorization", "Bearer no")),
        401);
    assertProblem(cluster.send(cluster.request("GET", "/v1/objects/wallet/guarded", "")), 401);
    assertProblem(
        cluster.send(cluster.request("PUT", "/v1/sagas/checkout/guarded", GUARDED_CART)), 401);
    assertProblem(cluster.send("GET", "/v1/admin/cluster", ""), 403);
    assertUntouched("guarded");
  }

  /** Two lines of the item {@code name}, for the customer {@code name}. */
  static String cart(
      String name, int quantity, int wallet, int cardAmount, String card, String country) {
    return ("{'customer':'%s','lines':[{'sku':'%s','quantity':%s},{'sku':'%s','quantity':1}],"
            + "'walletAmount':%s,'cardAmount':%s,'card':'%s','address':{'country':'%s'},'note':'text'}")
        .formatted(name, name, quantity, name, wallet, cardAmount, card, country);
  }

  private static void stockUp(String name) throws Exception {
    cluster.call("stock/" + name + "/restock", "{'quantity':10}");
    cluster.call("wallet/" + name + "/deposit", "{'amount':1000}");
  }

  private static long netCharged() throws Exception {
    return cluster.providerSummary().path("netAmount").asLong();
  }

  private static JsonNode await(String object, String field, int atLeast) throws Exception {
    while (cluster.state(object).path(field).asInt() < atLeast) {
      Thread.sleep(20);
    }
    return cluster.state(object);
  }

  private static void assertUntouched(String name) throws Exception {
    assertThat(cluster.state("stock/" + name)).isEqualTo(json("{'available':10,'reserved':0}"));
    assertThat(cluster.state("wallet/" + name)).isEqualTo(json("{'balance':1000,'spent':0}"));
    assertThat(cluster.state("order/" + name)).isEqualTo(json("{'shipment':null}"));
    assertThat(cluster.state("customer/" + name).path("remindersFired").asInt()).isZero();
    assertThat(cluster.insist("GET", "/v1/sagas/checkout/guarded", "").status()).isEqualTo(404);
  }

  private static void assertProblem(Answer answer, int status) {
    assertThat(answer.status()).as("%s", answer.body()).isEqualTo(status);
    assertThat(answer.contentType()).startsWith("application/problem+json");
    assertThat(answer.body().path("detail").asString())
        .isNotBlank()
        .doesNotContain("java.", "Exception", "dev.skald");
  }
}
