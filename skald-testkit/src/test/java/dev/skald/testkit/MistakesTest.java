package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.Clumsy.Mistake;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.SecondLook;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** No mistake of an application or a client stops a node, or leaves an object unusable. */
class MistakesTest {
  private final Clumsy.Flaky flaky = new Clumsy.Flaky();
  private final Cluster cluster =
      new Cluster(Clumsy.app(flaky), new Layout(1, 1, 1, Settings.DEFAULT), 1, null);

  @BeforeEach
  void start() {
    cluster.time().runUntil(cluster::healthy, 60_000);
  }

  @AfterEach
  void theObjectStillWorks() {
    cluster.time().runFor(1000);
    assertThat(make(Mistake.NONE, 0).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({
    "HUGE_KEY_IN_STATE, a key may have up to 1024 bytes",
    "HUGE_KEY_IN_SAGA_INPUT, a key may have up to 1024 bytes",
    "HUGE_CRON, 256 characters",
    "WIDE_NAMES, bytes in all",
    "UNPRINTABLE_EXCEPTION, Unprintable"
  })
  void theTurnFailsAndSaysWhy(Mistake mistake, String reason) {
    Response answer = make(mistake, 0);
    assertThat(answer.status()).isEqualTo(500);
    assertThat(Caller.detail(answer)).contains(reason);
  }

  @Test
  void aHugeFieldNameIsRefusedBeforeTheParserRemembersIt() {
    byte[] body = Json.write(new Clumsy(Map.of("k".repeat(2 * Json.MAX_NAME), 1)));
    Response answer = ask(Request.start("wait", "w", body, 0));
    assertThat(answer.status()).isEqualTo(400);
    assertThat(Caller.detail(answer)).contains("too long");
  }

  @Test
  void aPageOfLargeEntriesCannotFillTheHeap() {
    for (int i = 0; i < 17; i++) {
      assertThat(make(Mistake.LARGE_ENTRY, i).status()).isEqualTo(200);
    }
    assertThat(make(Mistake.LARGE_PAGE, 16).status()).isEqualTo(200);
    assertThat(Caller.detail(make(Mistake.LARGE_PAGE, 17))).contains("ask for fewer");
  }

  @Test
  void retryingMoreStalledWorkThanALogEntryHoldsTakesSeveral() {
    for (int i = 0; i < 18; i++) {
      assertThat(make(Mistake.LARGE_FAILING_SCHEDULE, i).status()).isEqualTo(200);
    }
    cluster.time().runUntil(() -> stalled().size() == 18, 10_000);
    Response answer = ask(Request.retry("clumsy", "c"));
    assertThat(Json.tree(answer.body()).path("retried").asInt()).isEqualTo(18);
  }

  @ParameterizedTest
  @EnumSource(names = {"CALL_FAILS_UNPRINTABLY", "CALL_FAILS_WITH_NO_DELAY"})
  void aCallThatFailsOddlyStalls(Mistake mistake) {
    make(mistake, 0);
    cluster.time().runFor(5000);
    assertThat(stalled()).hasSize(1);
  }

  @Test
  void anActionMayThrowItsDelayRatherThanReturnIt() {
    make(Mistake.CALL_THROWS_ITS_DELAY, 0);
    cluster.time().runFor(59_000);
    assertThat(flaky.attempts).isEqualTo(1);
    cluster.time().runFor(2000);
    assertThat(flaky.attempts).isEqualTo(2);
  }

  @Test
  void aResolutionWhoseAnswerIsLostIsNotReportedAsRefused() {
    make(Mistake.CALL_FAILS_WITH_NO_DELAY, 0);
    cluster.time().runFor(5000);
    String call = stalled().path(0).path("call").asString();

    byte[] word = "{\"applied\": false}".getBytes(UTF_8);
    Request finding = Request.resolve("clumsy", "c", call, word);
    Response stopped = ask(finding);
    assertThat(stopped.status()).as("stops it").isEqualTo(409);

    Network.Trap answers = cluster.network().trap(frame -> frame.kind() == Frames.Kind.RESPONSE);
    cluster.time().afterMillis(500, answers::open);
    Response answer = ask(SecondLook.confirming(finding, stopped));

    assertThat(stalled()).isEmpty();
    assertThat(answer.status()).isEqualTo(503);
  }

  @Test
  void clientsThatOnlyWaitDoNotUseUpAnIdleShardsQuota() {
    byte[] input = Json.write(new Clumsy(Map.of()));
    assertThat(ask(Request.start("wait", "first", input, 0)).status()).isEqualTo(202);
    for (int i = 0; i < 200; i++) {
      cluster.node(0).submit(List.of(Request.start("wait", "first", input, 60_000)), answers -> {});
    }
    cluster.time().runFor(1000);

    assertThat(ask(Request.start("wait", "second", input, 0)).status()).isEqualTo(202);
  }

  @Test
  void largeAnswersDoNotAllWaitInMemoryForOneCommit() {
    assertThat(make(Mistake.LARGE_STATE, 0).status()).isEqualTo(200);
    long before = commits();
    List<Integer> statuses = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      cluster
          .node(0)
          .submit(
              List.of(Request.read("clumsy", "c")),
              answers -> statuses.add(answers.getFirst().status()));
    }
    cluster.time().runFor(1000);

    assertThat(statuses).hasSize(100).containsOnly(200);
    assertThat(commits() - before)
        .as("commits for 90 MB, at 16 MiB each")
        .isGreaterThanOrEqualTo(6);
  }

  @Test
  void norDoesALargeResultForEveryClientThatWaitsForIt() {
    assertThat(ask(Request.start("echo", "e", Json.write(""), 0)).status()).isEqualTo(202);
    List<Integer> sizes = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      cluster
          .node(0)
          .submit(
              List.of(Request.start("echo", "e", Json.write(""), 60_000)),
              answers -> sizes.add(answers.getFirst().body().length));
    }
    cluster.time().runFor(1000);
    long before = commits();

    ask(Request.signal("echo", "e", "say", Json.write("x".repeat(900_000))));
    cluster.time().runFor(1000);

    assertThat(sizes).hasSize(100).allMatch(size -> size > 900_000);
    assertThat(commits() - before)
        .as("commits for 90 MB, at 16 MiB each")
        .isGreaterThanOrEqualTo(6);
  }

  private long commits() {
    var shard = cluster.status(cluster.node(0)).getFirst();
    return shard.applied() + shard.counters().get("readBatches");
  }

  private Response make(Mistake mistake, int number) {
    return ask(
        Request.invoke("clumsy", "c", "make", Json.write(new Clumsy.Make(mistake, number)), ""));
  }

  private JsonNode stalled() {
    return Json.tree(ask(new Request.ListStalled(0, "", 0)).body()).path("stalled");
  }

  private Response ask(Request request) {
    return cluster.ask(cluster.node(0), request);
  }
}
