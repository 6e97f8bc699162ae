package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.Snapshot;
import dev.skald.tidewell.Payments;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Audits every saga's end against a provider's ledger, across deploys that change an action's
 * requests, and across a restore whose repeats come in another order. The provider itself fails a
 * run in which one purchase has two keys, or one key has two requests.
 */
class LedgerTest {
  private static final int PURCHASES = 40;
  private static final List<String> ITEMS = List.of("oar", "sail", "rope");
  private static final List<Provider.Mood> MOODS =
      List.of(
          Provider.Mood.NORMAL,
          Provider.Mood.NORMAL,
          Provider.Mood.SLOW,
          Provider.Mood.FAIL_BEFORE,
          Provider.Mood.FAIL_AFTER,
          Provider.Mood.DROP_REPLY);

  /** One build's way to charge: the end of the charge's key, and whether a receipt follows. */
  record Till(String suffix, boolean mails) {
    record Id(String id) {}

    record Refund(String charge) {}

    record Receipt(String charge) implements Action<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        return attempt.http(Http.post(URI.create("http://mail.test/"), charge), sent -> charge);
      }
    }

    record Charge(String reference) implements ExternalStep<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        Http.Request charge =
            Http.post(at("/v1/charges"), new Payments.Charge(reference, 5, "ok"))
                .header("Idempotency-Key", attempt.idempotencyKey() + till.suffix);
        CompletionStage<String> charged = attempt.http(charge, Till::read);
        return till.mails ? charged.thenCompose(id -> attempt.then(new Receipt(id))) : charged;
      }

      @Override
      public CompletionStage<?> undo(Till till, String id, Attempt attempt) {
        return attempt.http(Http.post(at("/v1/refunds"), new Refund(id)), Till::read);
      }
    }

    static URI at(String path) {
      return Provider.ADDRESS.resolve(path);
    }

    static String read(Http.Response answer) throws Refusal {
      return switch (answer.status()) {
        case 200 -> answer.json(Id.class).id;
        case 409 -> throw new Refusal("busy"); // It says nothing of an earlier attempt.
        default -> throw answer.retryLater();
      };
    }
  }

  record Counter(int count) {
    record Next() implements StepWithResult<Counter, Integer> {
      @Override
      public Reply<Counter, Integer> apply(Counter counter, Turn<Counter> turn) {
        return turn.reply(new Counter(counter.count + 1), counter.count);
      }

      @Override
      public Counter undo(Counter counter, Integer number, Turn<Counter> turn) {
        return counter;
      }
    }
  }

  /** Every other buyer gets a gift, and a purchase that is not kept is undone after its charge. */
  private static final Saga<Boolean, String> BUY =
      Saga.of(
          "buy",
          Boolean.class,
          plan -> {
            plan.deadline(Duration.ofMinutes(20));
            var number = plan.step("count", (kept, done) -> new Counter.Next().to("buyers"));
            plan.stepIf(
                "gift",
                (kept, done) -> done.get(number) % 2 == 0,
                (kept, done) -> new Counter.Next().to("gifts"));
            var charge = plan.step("charge", (kept, done) -> new Till.Charge(done.id()));
            plan.require("kept", (kept, done) -> kept, "it was sent back");
            return charge;
          });

  private static final Saga<String, String> ITEM =
      Saga.of(
          "item",
          String.class,
          plan -> plan.step("charge", (name, done) -> new Till.Charge(done.id())));

  /** The order of its children depends on how many baskets came before it. */
  private static final Saga<Boolean, Void> BASKET =
      Saga.of(
          "basket",
          Boolean.class,
          plan -> {
            var number = plan.step("count", (kept, done) -> new Counter.Next().to("baskets"));
            var items =
                plan.children(
                    "items",
                    ITEM,
                    (kept, done) -> done.get(number) % 2 == 0 ? ITEMS : ITEMS.reversed(),
                    name -> name);
            plan.require("kept", (kept, done) -> kept, "it was sent back");
            return items;
          });

  private static final Saga<String, String> INSTALMENTS =
      Saga.of(
          "instalments",
          String.class,
          plan ->
              IntStream.range(0, 40)
                  .mapToObj(i -> plan.step("pay" + i, (name, done) -> new Till.Charge(name + i)))
                  .toList()
                  .getLast());

  private static final Saga<String, Void> LOAN =
      Saga.of(
          "loan",
          String.class,
          plan -> {
            plan.deadline(Duration.ofSeconds(20));
            plan.step("fee", (name, done) -> new Till.Charge(name));
            return plan.child("repay", INSTALMENTS, (name, done) -> name);
          });

  private static final List<Till> BUILDS =
      List.of(
          new Till("", false),
          new Till("", true),
          new Till("-charge", true),
          new Till("-payment", false));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void acrossDeploysThatChangeAnActionsRequests(long seed) {
    Random random = new Random(seed);
    Cluster cluster = start(seed, null);
    Client client = new Client(cluster);
    Provider provider = new Provider(cluster);
    provider.setMoods(() -> MOODS.get(random.nextInt(MOODS.size())));
    for (int i = 0; i < PURCHASES; i++) {
      client.askOk(purchase(i));
      if (i % 5 == 4) {
        Node node = cluster.node(random.nextInt(3));
        node.crash();
        node.install(app(BUILDS.get(random.nextInt(BUILDS.size()))));
        node.start();
        cluster.time().runUntil(cluster::healthy, 60_000);
      }
    }
    provider.setMoods(() -> Provider.Mood.NORMAL);
    cluster.time().runFor(60_000);

    audit(client, provider, true);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void acrossARestoreWhoseRepeatsComeInAnotherOrder(long seed) throws IOException {
    Random random = new Random(seed);
    Cluster old = start(seed, null);
    Client oldClient = new Client(old);
    Provider oldProvider = new Provider(old);
    oldProvider.setMoods(() -> MOODS.get(random.nextInt(MOODS.size())));
    List<Request> purchases = new ArrayList<>();
    for (int i = 0; i < PURCHASES; i++) {
      purchases.add(purchase(i));
    }
    purchases.subList(0, 10).forEach(oldClient::askOk);
    Snapshot backup = new Snapshot.Taker(old).take();
    purchases.subList(10, PURCHASES).forEach(oldClient::askOk);
    old.time().runFor(20_000);

    Cluster cluster = start(seed + 100, backup);
    cluster.time().skip(Duration.ofMinutes(10).toMillis());
    Client client = new Client(cluster);
    Provider provider = oldProvider.continuedIn(cluster);
    provider.setMoods(() -> random.nextInt(4) == 0 ? Provider.Mood.CONFLICT : Provider.Mood.NORMAL);
    Collections.shuffle(purchases, random);
    purchases.subList(0, PURCHASES / 2).forEach(client::askOk);
    releaseCalls(client);
    purchases.subList(PURCHASES / 2, PURCHASES).forEach(client::askOk);
    cluster.time().runFor(2000);
    provider.setMoods(() -> Provider.Mood.NORMAL);
    new Pace(cluster).settle(Duration.ofHours(1));

    audit(client, provider, false);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void treesOfSagasAcrossARestore(long seed) throws IOException {
    Cluster old = start(seed, null);
    Client oldClient = new Client(old);
    Provider oldProvider = new Provider(old);
    oldProvider.setMoods(() -> Provider.Mood.DROP_REPLY);
    List<Request> baskets = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      baskets.add(Request.start("basket", "b" + i, Json.write(i % 4 != 0), 0));
    }
    baskets.subList(0, 5).forEach(oldClient::askOk);
    Snapshot backup = new Snapshot.Taker(old).take();
    oldProvider.setMoods(() -> Provider.Mood.NORMAL);
    baskets.forEach(oldClient::askOk);
    old.time().runFor(20_000);

    Cluster cluster = start(seed + 100, backup);
    cluster.time().skip(Duration.ofMinutes(10).toMillis()); // Far past their deadlines.
    Client client = new Client(cluster);
    Provider provider = oldProvider.continuedIn(cluster);
    baskets.reversed().forEach(client::askOk);
    releaseCalls(client);
    new Pace(cluster).settle(Duration.ofHours(1));

    for (int i = 0; i < baskets.size(); i++) {
      boolean kept = i % 4 != 0;
      assertThat(client.askOk(Request.inspect("basket", "b" + i)).path("status").asString())
          .isEqualTo(kept ? "completed" : "compensated");
      for (String item : ITEMS) {
        assertThat(provider.charges(BASKET.childId("b" + i, "items", item)))
            .map(Provider.Charge::stands)
            .containsExactly(kept);
        String child = "item/" + BASKET.childId("b" + i, "items", item);
        assertThat(
                client
                    .askOk(Request.journal("basket", "b" + i, "", 100))
                    .path("entries")
                    .valueStream())
            .filteredOn(entry -> entry.path("sender").asString().equals(child))
            .map(entry -> entry.path("outcome").asString())
            .isEqualTo(
                kept ? List.of("applied", "started") : List.of("undone", "applied", "started"));
      }
    }
  }

  @Test
  void aChildThatStartsAfterARestoreSharesItsRootsExtraTime() throws IOException {
    assertRestoredLoanCompletes(0);
    assertRestoredLoanCompletes(6);
  }

  private static void assertRestoredLoanCompletes(int failuresOfChild) throws IOException {
    Cluster old = start(1L, null);
    Provider oldProvider = new Provider(old);
    oldProvider.setMoods(() -> Provider.Mood.DROP_REPLY);
    new Client(old).askOk(Request.start("loan", "l", Json.write("ada"), 0));

    Cluster cluster = start(2L, new Snapshot.Taker(old).take());
    Client client = new Client(cluster);
    AtomicInteger requests = new AtomicInteger();
    cluster
        .outside()
        .serve(
            Provider.ADDRESS.getHost(),
            any -> {
              if (requests.incrementAndGet() > 1 && requests.get() <= 1 + failuresOfChild) {
                return CompletableFuture.completedStage(FakeResponse.status(500));
              }
              CompletableFuture<Http.Response> answer = new CompletableFuture<>();
              cluster
                  .time()
                  .afterMillis(
                      1000, () -> answer.complete(FakeResponse.json(200, new Till.Id("c"))));
              return answer;
            });
    releaseCalls(client);
    new Pace(cluster).settle(Duration.ofHours(1));

    assertThat(client.askOk(Request.inspect("loan", "l")).path("status").asString())
        .isEqualTo("completed");
  }

  private static void releaseCalls(Client client) {
    for (int at = 0; at < Topology.HASHES; ) {
      at = client.askOk(new Request.ReleaseCalls(at, true)).path("end").asInt();
    }
  }

  private static Cluster start(long seed, @Nullable Snapshot backup) {
    Cluster cluster = found(seed, backup);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000); // It agrees on its format.
    return cluster;
  }

  private static Cluster found(long seed, @Nullable Snapshot backup) {
    Layout layout = new Layout(3, 1, 2, Settings.DEFAULT);
    Cluster cluster = new Cluster(app(BUILDS.getFirst()), layout, seed, null, backup);
    cluster
        .outside()
        .serve("mail.test", any -> CompletableFuture.completedStage(FakeResponse.status(200)));
    return cluster;
  }

  private static App app(Till till) {
    return App.named("shop")
        .object("counter", new Counter(0))
        .service(Service.of("till", Till.class, till).withKeyLifetime(Duration.ofHours(3)))
        .saga(BUY)
        .saga(ITEM)
        .saga(BASKET)
        .saga(INSTALMENTS)
        .saga(LOAN);
  }

  private static Request purchase(int number) {
    return Request.start("buy", "p" + number, Json.write(number % 4 != 0), 0);
  }

  private static void audit(Client client, Provider provider, boolean mayStall) {
    int ended = 0;
    for (int i = 0; i < PURCHASES; i++) {
      JsonNode saga = client.askOk(Request.inspect("buy", "p" + i));
      List<Provider.Charge> charges = provider.charges("p" + i);
      List<String> standing =
          charges.stream().filter(Provider.Charge::stands).map(Provider.Charge::id).toList();
      assertThat(charges).as("%s", saga).hasSizeLessThan(2);
      switch (saga.path("status").asString()) {
        case "completed" ->
            assertThat(standing).as("%s", saga).containsExactly(saga.path("result").asString());
        case "compensated" -> assertThat(standing).as("%s", saga).isEmpty();
        default -> {
          assertThat(saga.path("stalled").asString("")).contains("has one effect");
          continue;
        }
      }
      ended++;
    }
    assertThat(ended).isGreaterThanOrEqualTo(mayStall ? PURCHASES / 4 : PURCHASES);
  }
}
