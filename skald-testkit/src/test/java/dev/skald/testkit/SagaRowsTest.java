package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Index;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.index.Lookup;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.Search;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Scans, indexes and watches say of a saga what a direct read says. */
class SagaRowsTest {
  private static final AtomicBoolean BANK_IS_DOWN = new AtomicBoolean();

  /** It never manages a refund. */
  static final class Bank {
    record Charge() implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return BANK_IS_DOWN.get()
            ? CompletableFuture.failedFuture(new IOException("the bank is down"))
            : CompletableFuture.completedFuture("ch");
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return CompletableFuture.failedFuture(new IOException("the bank is down"));
      }
    }
  }

  private static final Index<Void> STUCK = Index.of(buy(1), "stuck").where("stalled", true);
  private static final App APP =
      shop(1).index(STUCK).index(Index.of(buy(1), "waiting").by("awaiting"));

  private static Saga<String, String> buy(int version) {
    return Saga.of(
        "buy",
        version,
        String.class,
        plan -> {
          plan.publish("charge", plan.step("charge", (in, done) -> new Bank.Charge()));
          return plan.awaitSignal("review", String.class, Duration.ofHours(1));
        });
  }

  private static App shop(int version) {
    return App.named("shop")
        .saga(buy(version))
        .service(Service.of("bank", Bank.class, new Bank()).withKeyLifetime(Duration.ofDays(1)));
  }

  private Cluster cluster;

  @Test
  void aRowShowsWhatItsSagaAwaitsAndPublishes() {
    startWaiting();
    Search all = new Search.Sagas("buy", "", "", Long.MIN_VALUE, Long.MAX_VALUE);
    JsonNode scanned = ask(new Request.Find(0, all, "", 10)).at("/sagas/0");
    JsonNode indexed = lookUp("waiting", "review").path(0);

    assertThat(status().path("awaiting").asString()).isEqualTo("review");
    for (JsonNode row : List.of(scanned, indexed)) {
      JsonNode rest = ((ObjectNode) row).without(List.of("type", "id", "startedAt"));
      assertThat(rest.toString()).isEqualTo(status().toString());
    }
  }

  @Test
  void aSagaThatIsHeldAfterARestoreIsStalledInAnIndexToo() throws IOException {
    startWaiting();
    start(new Snapshot.Taker(cluster).take());
    assertThat(lookUp("stuck")).isEmpty();

    ask(Request.signal("buy", "s", "review", Json.write("fine")));
    cluster.time().runFor(1000);

    assertThat(lookUp("stuck").findValuesAsString("id")).containsExactly("s");
    assertThat(status().path("heldBy").asString()).isEqualTo("reconcile-decision");
  }

  @Test
  void aSagaThatIsBeingUndoneStaysInItsIndexWithoutItsPlan() {
    Index<Void> byStatus = Index.of(buy(1), "byStatus").by("status");
    Sim sim = undoing(shop(1).index(byStatus));

    sim.upgrade(shop(2).index(byStatus).index(STUCK));

    assertThat(sim.find(byStatus, "compensating")).containsExactly("s");
    assertThat(sim.find(STUCK)).containsExactly("s");
  }

  @Test
  void butItsPlanMustStayIfAnIndexReadsItsInput() {
    Index<Void> byInput = Index.of(buy(1), "byInput").by("input");
    Sim sim = undoing(shop(1).index(byInput));

    assertThatThrownBy(() -> sim.upgrade(shop(2).index(byInput)))
        .hasMessageContaining("plan 1 of buy");
  }

  @Test
  void aWatcherThatWasAwayWhileItsSagaStalledIsTold() {
    start(null);
    BANK_IS_DOWN.set(true);
    try {
      ask(Request.start("buy", "s", Json.write("ada"), 0));
      JsonNode before = watch("");
      cluster.time().runFor(10_000);
      assertThat(before.has("stalled")).isFalse();
      assertThat(status().has("stalled")).isTrue();
      BANK_IS_DOWN.set(false);
      cluster.time().runFor(60_000);

      JsonNode after = watch(before.path("version").asString());

      assertThat(after.path("step").asString()).isEqualTo("review");
      assertThat(after.has("skipped")).isTrue();
      assertThat(watch(after.path("version").asString()).has("skipped")).isFalse();
    } finally {
      BANK_IS_DOWN.set(false);
    }
  }

  private JsonNode watch(String after) {
    return ask(new Request.Watch(new Address("buy", "s"), true, after, 0, ""));
  }

  private static Sim undoing(App app) {
    Sim sim = Sim.of(app);
    SagaRun<String> run = sim.start(buy(1), "s", "ada");
    sim.advance(Duration.ofSeconds(1));
    run.cancel();
    sim.advance(Duration.ofMinutes(1));
    return sim;
  }

  private void startWaiting() {
    start(null);
    ask(Request.start("buy", "s", Json.write("ada"), 0));
    cluster.time().runFor(1000);
  }

  private void start(@Nullable Snapshot backup) {
    cluster = new Cluster(APP, new Layout(3, 1, 1, Settings.DEFAULT), 1, null, backup);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
  }

  private JsonNode status() {
    return ask(Request.inspect("buy", "s"));
  }

  private JsonNode lookUp(String index, String... values) {
    List<Response> page = new ArrayList<>();
    Lookup.run(
        new Catalog(APP),
        new Lookup.Question("buy", index, List.of(values), false, "", 10),
        (requests, done) -> done.accept(requests.stream().map(this::send).toList()),
        page::add);
    assertThat(page.getFirst().status()).isEqualTo(200);
    return Json.tree(page.getFirst().body()).path("sagas");
  }

  private JsonNode ask(Request request) {
    Response response = send(request);
    assertThat(response.status()).isBetween(200, 202);
    return Json.tree(response.body());
  }

  private Response send(Request request) {
    return cluster.ask(cluster.node(0), request);
  }
}
