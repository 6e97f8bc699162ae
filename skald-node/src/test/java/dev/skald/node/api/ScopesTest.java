package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.node.http.HttpServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;
import tools.jackson.databind.JsonNode;

/** Each named token opens exactly the routes that its scopes name. */
class ScopesTest extends ApiFixture {
  private static final Map<String, String> SCOPES =
      Map.of(
          "marketing",
          "call:customer/track",
          "psp",
          "signal:checkout/paid",
          "shop",
          "start:checkout cancel:checkout call:wallet/*",
          "support",
          "read:* inspect",
          "oncall",
          "read:wallet inspect",
          "auditor",
          "journal:wallet list:wallet inspect",
          "warehouse",
          "list:wallet",
          "prometheus",
          "metrics");

  /** Each route, and who besides the admin may use it. */
  private static final String ROUTES =
      """
      POST /v1/objects/customer/c/track       | client marketing
      POST /v1/objects/customer/c/remind      | client
      POST /v1/objects/order/customer/track   | client
      POST /v1/objects/wallet/c/deposit       | client shop
      POST /v1/batch                          | client marketing shop
      GET /v1/objects/customer/c              | client support
      GET /v1/objects/wallet/c/journal        | auditor
      GET /v1/sagas/wallet/c/journal          | auditor
      GET /v1/sagas/checkout/c/journal        |
      GET /v1/sagas/checkout/c                | client shop support
      GET /v1/sagas/refund/c                  | client support
      PUT /v1/sagas/checkout/c                | client shop
      PUT /v1/sagas/refund/c                  | client
      POST /v1/sagas/checkout/c/signals/paid  | client psp
      POST /v1/sagas/checkout/paid/signals/ok | client
      POST /v1/sagas/refund/c/signals/paid    | client
      POST /v1/sagas/checkout/c/cancel        | client shop
      POST /v1/objects/%2A/c/%2A              | client
      PUT /v1/admin/sinks/s                   |
      GET /v1/admin/sinks/s/marks/0           |
      PUT /v1/admin/sinks/s/marks/0           |
      POST /v1/admin/sinks/s/reset            |
      GET /v1/openapi.json                    | client marketing psp shop support prometheus warehouse oncall auditor
      GET /v1/objects/wallet/c/schedules      | client support oncall
      GET /v1/objects/wallet/c/collections    | client support warehouse oncall auditor
      GET /v1/objects/wallet                  | warehouse auditor
      GET /v1/changes/wallet                  | auditor
      GET /v1/indexes/wallet/overdrawn        | warehouse auditor
      GET /v1/indexes/wallet/overdrawn/totals | warehouse auditor
      GET /v1/objects/customer                |
      GET /v1/changes/customer                |
      GET /v1/changes/checkout                |
      GET /v1/sagas/checkout                  |
      GET /metrics                            | prometheus
      GET /v1/admin/cluster                   | support oncall auditor
      GET /v1/admin/nodes                     | support oncall auditor
      GET /v1/admin/stalled                   | support oncall auditor
      GET /v1/admin/calls/checkout/c          | support oncall auditor
      GET /v1/admin/calls/checkout/c/k        | support oncall auditor
      POST /v1/admin/retry/checkout/c         |
      POST /v1/admin/cancel/checkout/c/charge |
      POST /v1/admin/resolve/checkout/c/k     |
      POST /v1/admin/nodes/n1/drain           |
      POST /v1/admin/nodes/n1/lead-nothing    |
      POST /v1/admin/rebuild                  |
      POST /v1/admin/replicas/5               |
      POST /v1/admin/home/a,b                 |
      POST /v1/admin/clear-home               |
      PUT /v1/admin/builds/routes/checkout    |
      POST /v1/admin/builds/routes/c/clear    |
      PUT /v1/admin/nodes/n9                  |
      POST /v1/admin/shards/0-8/split         |
      POST /v1/admin/assume-lost/n1           |
      POST /v1/admin/end-recovery/0           |
      PUT /v1/admin/backups/b1                |
      """;

  @BeforeEach
  void start() throws IOException {
    namedTokens =
        SCOPES.keySet().stream()
            .map(name -> "[" + name + "] " + SCOPES.get(name) + " " + tokenOf(name) + "\n")
            .collect(Collectors.joining());
    start(HttpServer.Limits.of(100, 1 << 20), null);
  }

  private static String tokenOf(String name) {
    return name + "-0123456789abcdef";
  }

  @Test
  void eachRouteIsOpenToExactlyThoseWithItsScope() throws IOException {
    core = request -> ok("{}");
    List<String> openRequests = new ArrayList<>(SCOPES.keySet());
    openRequests.addAll(List.of("client", "admin"));
    for (String row : ROUTES.lines().toList()) {
      String route = row.substring(0, row.indexOf('|')).strip();
      List<String> allowed = List.of(("admin" + row.substring(row.indexOf('|') + 1)).split(" "));
      for (String caller : openRequests) {
        seen.clear();
        int status = ask(route, tokenOf(caller), route.endsWith("batch") ? "[]" : "").status();
        assertThat(status)
            .as("%s by %s", route, caller)
            .isEqualTo(allowed.contains(caller) ? 200 : 403);
        assertThat(status == 200 || seen.isEmpty()).isTrue();
      }
    }
  }

  @Test
  @StdIo
  void anAdminsCancelIsLoggedSinceItAlsoReachesInternalSagas(StdErr log) throws IOException {
    core = request -> ok("{}");

    ask("POST /v1/sagas/checkout/by-shop/cancel", tokenOf("shop"), "");
    ask("POST /v1/sagas/checkout/by-admin/cancel", tokenOf("admin"), "");

    assertThat(log.capturedString())
        .contains("asks: POST /v1/sagas/checkout/by-admin/cancel")
        .doesNotContain("by-shop");
  }

  @ParameterizedTest
  @CsvSource({
    "admin/stalled, stalled, oncall",
    "admin/calls/wallet/k, stalled, oncall",
    "objects/wallet/k/schedules, schedules, client"
  })
  void onlyTheScopeJournalShowsAStoredMessage(String route, String field, String reader)
      throws IOException {
    String row = "{\"type\":\"wallet\",\"reason\":\"closed\",\"body\":{\"pin\":7}}";
    core = request -> ok("{\"" + field + "\":[" + row + "]}");

    assertThat(ask("GET /v1/" + route, tokenOf(reader), "").body())
        .contains("closed")
        .doesNotContain("pin");
    assertThat(ask("GET /v1/" + route, tokenOf("admin"), "").body()).contains("pin");
  }

  @Test
  void theScopeJournalOpensOnlyItsOwnTypesRows() throws IOException {
    String row = "{\"type\":\"%s\",\"key\":\"k\",\"body\":\"%s\"}";
    String rows = row.formatted("wallet", "coins") + "," + row.formatted("customer", "address");
    core = request -> ok("{\"stalled\":[" + rows + "]}");

    assertThat(ask("GET /v1/admin/stalled", tokenOf("auditor"), "").body())
        .contains("customer", "coins")
        .doesNotContain("address");
  }

  @ParameterizedTest
  @ValueSource(strings = {"objects/wallet/k/collections", "objects/wallet?collections=true"})
  void onlyTheScopeJournalShowsACollectionsStoredValue(String route) throws IOException {
    String entries = "\"entries\":[{\"value\":\"shown\"},{\"value\":\"pin\",\"stored\":true}]";
    core = request -> ok("{" + entries + ",\"objects\":[{" + entries + "}]}");

    assertThat(ask("GET /v1/" + route, tokenOf("warehouse"), "").body())
        .contains("shown", "lacks the scope journal:wallet")
        .doesNotContain("pin");
    assertThat(ask("GET /v1/" + route, tokenOf("auditor"), "").body()).contains("shown", "pin");
  }

  @Test
  void aRepeatLetsNoCallPassOneThatIsForbidden() throws IOException {
    Set<String> handled = new HashSet<>(Set.of("old", "older"));
    core =
        request -> {
          Request.Invoke call = (Request.Invoke) request;
          if (handled.contains(call.idempotencyKey()) || handled.contains(call.after())) {
            handled.add(call.idempotencyKey());
            return ok("{}");
          }
          return Response.problem(ResultCode.OUT_OF_ORDER, "too soon");
        };

    assertThat(chain("remind:x", "track:old", "track:older", "track:z"))
        .containsExactly(403, 200, 200, 412);
    assertThat(chain("remind:x", "remind:old", "track:z")).containsExactly(403, 403, 412);
    assertThat(chain("remind:old", "track:y")).containsExactly(403, 200);
    assertThat(chain("track:old", "track:z")).containsExactly(200, 200);
  }

  /** The statuses of a batch in which each "handler:key" follows the one before it. */
  private List<Integer> chain(String... names) throws IOException {
    List<String> calls = new ArrayList<>();
    String after = "expired";
    for (String name : names) {
      String[] parts = name.split(":", 2);
      Map<String, String> call =
          Map.of(
              "type",
              "customer",
              "key",
              "k",
              "handler",
              parts[0],
              "idempotencyKey",
              parts[1],
              "after",
              after);
      calls.add(new String(Json.writeRequest(call), UTF_8));
      after = parts[1];
    }
    String body = ask("POST /v1/batch", tokenOf("marketing"), calls.toString()).body();
    return Json.tree(body.getBytes(UTF_8))
        .valueStream()
        .map(a -> a.path("status").asInt())
        .toList();
  }

  @Test
  void aBatchMakesOnlyTheCallsThatItsTokenMay() throws IOException {
    String call = "{\"type\":\"%s\",\"key\":\"k\",\"handler\":\"%s\",\"body\":%d}";
    List<String> calls =
        List.of(
            call.formatted("wallet", "track", 1),
            call.formatted("customer", "track", 2),
            call.formatted("customer", "remind", 3),
            call.formatted("customer", "track", 4));

    JsonNode answers =
        Json.tree(
            ask("POST /v1/batch", tokenOf("marketing"), calls.toString()).body().getBytes(UTF_8));

    assertThat(answers)
        .extracting(a -> a.path("status").asInt())
        .containsExactly(403, 200, 403, 200);
    assertThat(answers.at("/3/body").asInt()).isEqualTo(4);
    assertThat(answers.at("/2/body/detail").asString())
        .isEqualTo("The token marketing lacks the scope call:customer/remind");
    assertThat(seen)
        .extracting(r -> ((Request.Invoke) r).caller())
        .containsExactly("marketing", "marketing");
  }
}
