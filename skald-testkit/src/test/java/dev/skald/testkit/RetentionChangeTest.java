package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Index;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.index.Totals;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What has expired stays gone, and what has not stays in reach, however the retention changes. */
class RetentionChangeTest {
  public record Diary() {
    @Exposed
    public record Write() implements Event<Diary> {
      @Override
      public Diary apply(Diary diary, Turn<Diary> turn) {
        return diary;
      }
    }

    @Exposed
    public record Burn() implements Event<Diary> {
      @Override
      public Diary apply(Diary diary, Turn<Diary> turn) {
        turn.delete();
        return diary;
      }
    }
  }

  private static final Saga<String, String> VISA =
      Saga.of(
          "visa",
          String.class,
          plan -> {
            plan.awaitSignal("note", String.class, Duration.ofHours(1));
            return plan.awaitSignal("stamp", String.class, Duration.ofHours(1));
          });

  private static final App APP =
      App.named("visas")
          .object("diary", new Diary())
          .saga(VISA)
          .index(Index.of(VISA, "status").by("status").counting())
          .index(Index.of(VISA, "input").by("input").counting());

  private final Cluster cluster = new Cluster(APP, new Layout(3, 1, 1, retention(200)), 1, null);

  @BeforeEach
  void start() {
    cluster.time().runUntil(cluster::healthy, 60_000);
  }

  @Test
  void aCountFallsAsSoonAsAnExtendedSagaExpires() {
    complete("ann");
    restartWith(390);
    pass(300);
    assertThat(count("status", "completed")).isEqualTo(1);

    while (isKept("ann")) {
      pass(1);
    }
    pass(1);

    assertThat(count("status", "completed")).isZero();
  }

  @Test
  void aRaiseBringsBackNoSagaThatHasExpired() {
    for (int i = 0; i < 20; i++) {
      complete("s" + i);
      pass(5);
    }
    while (isKept("s9")) {
      cluster.time().runFor(100);
    }
    List<Integer> kept = keptOf(20);
    assertThat(kept).hasSizeBetween(5, 15);

    restartWith(3600);
    pass(300);

    assertThat(keptOf(20)).isEqualTo(kept);
    assertThat(count("status", "completed")).isEqualTo(kept.size());
  }

  @Test
  void aPurgedSagaLeavesOnlyTheIndexesOfItsInput() {
    complete("ann");
    ask(new Request.Purge(new Address("visa", "ann"), "root"));
    pass(1);
    assertThat(count("status", "completed")).isEqualTo(1);
    assertThat(count("input", "ann")).isZero();

    pass(200);
    assertThat(count("status", "completed")).isZero();
  }

  @Test
  void anObjectsEntriesOutlastLaterOnesThroughSeveralCuts() {
    for (int seconds : List.of(200, 5, 100, 5)) {
      restartWith(seconds);
      call("write");
      call("write");
    }
    pass(10);
    assertThat(numbers("diary", "d")).containsExactly(6, 5, 2, 1);

    pass(100);
    assertThat(numbers("diary", "d")).containsExactly(2, 1);

    pass(200);
    assertThat(numbers("diary", "d")).isEmpty();
    assertThat(cluster.node(0).disk().rows(0).keySet())
        .noneMatch(key -> key[0] == Table.JOURNAL_BRIDGE.id() || key[0] == Table.REDACTION.id());
  }

  @Test
  void butNotItsDeletion() {
    call("write");
    restartWith(5);
    call("write");
    call("burn");
    call("write");
    call("write");
    pass(10);

    assertThat(numbers("diary", "d")).isEmpty();
  }

  @Test
  void neitherHalfOfASplitKeepsABridgeBeyondItsEntry() {
    call("write");
    restartWith(5);
    call("write");
    new Reshaper(cluster).split(cluster.topology().shardOf(0));
    pass(20);
    assertThat(numbers("diary", "d")).containsExactly(1);

    pass(300);

    assertThat(cluster.leaders()).hasSize(2);
    for (int shard : cluster.leaders().keySet()) {
      assertThat(cluster.node(0).disk().rows(shard).keySet())
          .noneMatch(key -> key[0] == Table.JOURNAL_BRIDGE.id() || key[0] == Table.REDACTION.id());
    }
  }

  @Test
  void aRunningSagaKeepsItsStartThroughACut() {
    ask(Request.start("visa", "ann", Json.write("ann's input"), 0));
    restartWith(5);
    signal("ann", "note");
    pass(30);

    assertThat(ask(Request.journal("visa", "ann", "", 10)).path("entries").toString())
        .contains("ann's input")
        .doesNotContain("note");
  }

  private List<Integer> numbers(String type, String key) {
    List<Integer> numbers = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode page = ask(Request.journal(type, key, cursor, 1));
      page.path("entries").forEach(entry -> numbers.add(entry.path("number").asInt()));
      cursor = page.path("next").stringValue("");
    } while (!cursor.isEmpty());
    return numbers;
  }

  private List<Integer> keptOf(int sagas) {
    return IntStream.range(0, sagas).filter(i -> isKept("s" + i)).boxed().toList();
  }

  private boolean isKept(String id) {
    return send(Request.journal("visa", id, "", 1)).status() == 200;
  }

  private long count(String index, String value) {
    List<Response> answer = new ArrayList<>();
    Totals.run(
        new Catalog(APP),
        "visa",
        index,
        List.of(value),
        (requests, done) -> done.accept(requests.stream().map(this::send).toList()),
        answer::add);
    return Json.tree(answer.getFirst().body()).path("count").asLong(-1);
  }

  private void complete(String id) {
    ask(Request.start("visa", id, Json.write(id), 0));
    signal(id, "note");
    signal(id, "stamp");
  }

  private void signal(String id, String name) {
    ask(Request.signal("visa", id, name, Json.write("yes")));
  }

  private void call(String handler) {
    ask(Request.invoke("diary", "d", handler, Bytes.EMPTY, ""));
  }

  private void restartWith(int seconds) {
    cluster.nodes().forEach(Node::crash);
    cluster.nodes().forEach(node -> node.configure(retention(seconds)));
    cluster.nodes().forEach(Node::start);
    cluster.time().runUntil(cluster::healthy, 60_000);
  }

  private void pass(int seconds) {
    cluster.time().runFor(1000L * seconds);
  }

  private JsonNode ask(Request request) {
    Response response = send(request);
    assertThat(response.status()).isBetween(200, 202);
    return Json.tree(response.body());
  }

  private Response send(Request request) {
    return cluster.ask(cluster.node(0), request);
  }

  private static Settings retention(int seconds) {
    return new Settings(Duration.ofSeconds(seconds), 1 << 20, 64);
  }
}
