package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.net.URI;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A planned change of a shard loses no call's answer, so a plain decline needs no operator. */
class PlannedChangesTest {
  record Bank() {
    record Charge() implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      @Override
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(URI.create("http://bank.test/"), this);
      }

      @Override
      public String read(Http.Response answer) throws Refusal {
        throw new Refusal("declined");
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String id, Attempt attempt) {
        throw new IllegalStateException("nothing was charged");
      }
    }

    record Statement() implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      @Override
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(URI.create("http://bank.test/statement"), this);
      }

      @Override
      public String read(Http.Response answer) {
        return "sent";
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String id, Attempt attempt) {
        throw new IllegalStateException("no step follows");
      }
    }
  }

  private static final Saga<Boolean, String> SALE =
      Saga.of("sale", Boolean.class, plan -> plan.step("pay", (any, done) -> new Bank.Charge()));

  private static final Saga<Boolean, String> REPORT =
      Saga.of(
          "report", Boolean.class, plan -> plan.step("ask", (any, done) -> new Bank.Statement()));

  private final Cluster cluster =
      new Cluster(
          App.named("shop")
              .saga(SALE)
              .saga(REPORT)
              .service(
                  Service.of("bank", Bank.class, new Bank()).withKeyLifetime(Duration.ofHours(3))),
          new Layout(4, 1, 1, Settings.DEFAULT),
          1,
          null);
  private final Reshaper operator = new Reshaper(cluster);
  private final Node first = settledLeader();
  private final Node gateway = cluster.node((first.index() + 1) % 4);

  @Test
  void aSplit() {
    ShardSpec whole = cluster.topology().shards().getFirst();
    sellThrough(
        4000,
        () -> {},
        () -> {
          operator.split(whole); // As the directory repeats its order.
          return cluster.topology().shards().getFirst().end() < whole.end();
        });
  }

  @Test
  void aHandOver() {
    sellThrough(
        4000, () -> operator.tell("lead-nothing", first), () -> first.host().leading() == 0);
  }

  @Test
  void aMove() {
    int follower = cluster.topology().shards().getFirst().nodes().getLast();
    sellThrough(
        4000,
        () -> operator.tell("drain", cluster.node(follower)),
        () -> cluster.topology().shardsOn(follower).isEmpty());
  }

  @Test
  void aStopAndTheClaimAfterTheRestart() {
    sellThrough(1500, () -> first.host().retire(), () -> first.host().handedOver());
    first.crash();
    sellThrough(4000, first::start, () -> first.host().leading() > 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 600})
  void oneLateAnswerHoldsUpNoOtherCall(long usualMillis) {
    AtomicInteger asked = new AtomicInteger();
    serveDeclines(() -> asked.incrementAndGet() == 20 ? 9000 : usualMillis);

    int sales = 0;
    for (; sales <= 20 || first.host().leading() > 0; sales++) {
      assertThat(sales).as("the sales before the change ends").isLessThan(300);
      if (sales == 20) {
        operator.tell("lead-nothing", first);
      }
      assertThat(sales - asked.get()).as("the charges that wait").isLessThan(8);
      gateway.submit(List.of(start("s" + sales)), answers -> {});
      cluster.time().runFor(200);
    }

    assertDeclined("s", sales);
  }

  @Test
  void norDoesASlowActionOfTheSameService() {
    AtomicInteger asked = new AtomicInteger();
    serveDeclines(
        () -> {
          asked.incrementAndGet();
          return 10;
        });

    int sales = 0;
    for (; sales <= 60 || first.host().leading() > 0; sales++) {
      assertThat(sales).as("the sales before the change ends").isLessThan(300);
      if (sales % 10 == 0) {
        gateway.submit(
            List.of(Request.start("report", "r" + sales, Json.write(true), 0)), answers -> {});
      }
      if (sales == 60) {
        operator.tell("lead-nothing", first);
      }
      assertThat(sales - asked.get()).as("the charges that wait").isLessThan(8);
      gateway.submit(List.of(start("s" + sales)), answers -> {});
      cluster.time().runFor(200);
    }

    assertDeclined("s", sales);
  }

  @Test
  void norDoAnswersThatAreAlwaysSlow() {
    assertThat(mostHeldUpBy(() -> operator.tell("lead-nothing", first))).isLessThan(2);
    assertThat(first.host().leading()).isZero();
    assertDeclined("s", 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void norDoTheyInAMove(int member) {
    int leaver = cluster.topology().shards().getFirst().nodes().get(member);
    assertThat(mostHeldUpBy(() -> operator.tell("drain", cluster.node(leaver)))).isLessThan(3);
    assertThat(cluster.topology().shardsOn(leaver)).isEmpty();
    assertDeclined("s", 100);
  }

  @Test
  void norInASplit() {
    assertThat(mostHeldUpBy(this::orderSplit)).isLessThan(8);
    assertThat(cluster.topology().shards()).hasSize(2);
    assertDeclined("s", 100);
  }

  private void orderSplit() {
    ShardSpec whole = cluster.topology().shards().getFirst();
    Request split = Request.cluster("split", whole.id() + "-" + whole.end(), new byte[0]);
    gateway.submit(List.of(split), answers -> {});
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 1})
  void aSplitCutsOffNoSlowAttemptThatBeginsMeanwhile(int gapMillis) {
    AtomicInteger asked = new AtomicInteger();
    serveDeclines(() -> asked.incrementAndGet() % 8 == 0 ? 4000 : 10);
    int all = gapMillis == 1 ? 2500 : 400;
    for (int sales = 0; sales < all; sales++) {
      if (sales == 50) {
        orderSplit();
      }
      gateway.submit(List.of(start("s" + sales)), answers -> {});
      cluster.time().runFor(gapMillis);
    }

    assertThat(cluster.topology().shards()).hasSize(2);
    assertDeclined("s", all);
    assertThat(asked).hasValue(all);
  }

  @Test
  void ifTheLeaderDiesAfterASplitItsCallsAreRepeatedOnceTheyHaveTimedOut() {
    AtomicInteger asked = countDeclines(9000);
    for (int sale = 0; sale < 10; sale++) {
      gateway.submit(List.of(start("s" + sale)), answers -> {});
    }
    orderSplit();
    assertThat(cluster.time().runUntil(() -> cluster.topology().shards().size() == 2, 5000))
        .isTrue();
    assertThat(asked).hasValue(10);

    first.crash();

    assertThat(cluster.time().runUntil(() -> asked.get() == 20, 13_000)).isTrue();
  }

  @Test
  void aHandOverWaitsForNoAnswerAndRepeatsNoCall() {
    AtomicInteger asked = handOverWithCallsInFlight();

    assertDeclined("s", 10);
    assertThat(asked).hasValue(10);
  }

  @Test
  void ifTheFormerLeaderDiesItsCallsAreSoonRepeatedAndStayInDoubt() {
    AtomicInteger asked = handOverWithCallsInFlight();
    first.crash();

    assertThat(cluster.time().runUntil(() -> asked.get() == 20, 1500)).isTrue();
    cluster.time().runFor(10_000);
    var saga = Json.tree(cluster.ask(gateway, Request.inspect("sale", "s0")).body());
    assertThat(saga.path("status").asString()).isNotEqualTo("compensated");
  }

  private AtomicInteger handOverWithCallsInFlight() {
    AtomicInteger asked = countDeclines(8000);
    for (int sale = 0; sale < 10; sale++) {
      gateway.submit(List.of(start("s" + sale)), answers -> {});
    }
    operator.tell("lead-nothing", first);
    assertThat(cluster.time().runUntil(() -> first.host().leading() == 0, 2000)).isTrue();
    assertThat(asked).hasValue(10);
    assertThat(first.host().handedOver()).isFalse();
    return asked;
  }

  private int mostHeldUpBy(Runnable change) {
    AtomicInteger asked = countDeclines(4000);
    IntSummaryStatistics waiting = new IntSummaryStatistics();
    for (int sales = 0; sales < 100; sales++) {
      if (sales == 30) {
        change.run();
      }
      waiting.accept(sales - asked.get());
      gateway.submit(List.of(start("s" + sales)), answers -> {});
      cluster.time().runFor(200);
    }
    return waiting.getMax();
  }

  private AtomicInteger countDeclines(long bankMillis) {
    AtomicInteger asked = new AtomicInteger();
    serveDeclines(
        () -> {
          asked.incrementAndGet();
          return bankMillis;
        });
    return asked;
  }

  private Node settledLeader() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    operator.settle(60_000);
    return cluster.node(cluster.topology().shards().getFirst().nodes().getFirst());
  }

  private void serveDeclines(LongSupplier bankMillis) {
    cluster
        .outside()
        .serve(
            "bank.test",
            request -> {
              boolean slow = request.uri().getPath().equals("/statement");
              CompletableFuture<Http.Response> answer = new CompletableFuture<>();
              cluster
                  .time()
                  .afterMillis(
                      slow ? 8000 : bankMillis.getAsLong(),
                      () -> answer.complete(FakeResponse.status(402)));
              return answer;
            });
  }

  /** Starts sales, which the bank declines after that long, from before a change until its end. */
  private void sellThrough(long bankMillis, Runnable change, BooleanSupplier changed) {
    serveDeclines(() -> bankMillis);
    String prefix = cluster.time().micros() + "-";
    int sales = 0;
    for (; sales <= 5 || !changed.getAsBoolean(); sales++) {
      assertThat(sales).as("the sales before the change ends").isLessThan(300);
      if (sales == 5) {
        change.run();
      }
      gateway.submit(List.of(start(prefix + sales)), answers -> {});
      cluster.time().runFor(200);
    }
    assertDeclined(prefix, sales);
  }

  private void assertDeclined(String prefix, int sales) {
    cluster.time().runFor(40_000);
    for (int sale = 0; sale < sales; sale++) {
      var saga = Json.tree(cluster.ask(gateway, Request.inspect("sale", prefix + sale)).body());
      assertThat(saga.path("status").asString()).as("%s", saga).isEqualTo("compensated");
      assertThat(saga.path("reason").asString()).contains("declined");
    }
  }

  private static Request start(String id) {
    return Request.start("sale", id, Json.write(true), 0);
  }
}
