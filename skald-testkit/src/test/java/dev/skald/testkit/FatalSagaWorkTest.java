package dev.skald.testkit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Command;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Hang;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The process ends in one part of a saga, whose other parts are sound. */
class FatalSagaWorkTest {
  private static Consumer<String> onRun = part -> {};

  public record Stock(int taken) {
    public record Take(String purpose) implements Step<Stock> {
      @Override
      public Stock apply(Stock stock, Turn<Stock> turn) throws Refusal {
        onRun.accept(purpose);
        if (purpose.equals("refuse")) {
          throw new Refusal("it can't be delivered");
        }
        return new Stock(stock.taken + 1);
      }

      @Override
      public Stock undo(Stock stock, Turn<Stock> turn) {
        onRun.accept("undo " + purpose);
        return new Stock(stock.taken - 1);
      }
    }
  }

  public record Bank() {
    public record Charge(String order) implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return completedFuture("charged");
      }

      @Override
      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return completedFuture("refunded");
      }
    }
  }

  public record Till(int settled) {
    @Exposed
    public record Sell(String id, boolean deliverable) implements Command<Till, Integer> {
      @Override
      public Reply<Till, Integer> apply(Till till, Turn<Till> turn) {
        turn.start(BUY, id, new Order(deliverable), new Sold());
        return turn.reply(till, till.settled);
      }
    }

    public record Sold() implements Callback<Till, Void> {
      @Override
      public Till apply(Till till, Outcome<Void> outcome, Turn<Till> turn) {
        onRun.accept(outcome instanceof Outcome.Refused ? "not sold" : "sold");
        return new Till(till.settled + 1);
      }
    }
  }

  public record Order(boolean deliverable) {}

  private static final Saga<Order, Void> BUY =
      Saga.of(
          "buy",
          Order.class,
          plan -> {
            plan.deadline(Duration.ofDays(1));
            plan.step("reserve", (order, done) -> new Stock.Take("reserve").to("shelf"));
            plan.step("charge", (order, done) -> new Bank.Charge(done.id()));
            return plan.step(
                "ship",
                (order, done) -> {
                  onRun.accept("plan");
                  return new Stock.Take(order.deliverable ? "ship" : "refuse").to("van");
                });
          });

  private static final Saga<Order, Void> SETTLE =
      Saga.of(
          "settle",
          Order.class,
          plan -> {
            plan.deadline(Duration.ofDays(1));
            Result<String> charge =
                plan.step("charge", (order, done) -> new Bank.Charge(done.id()));
            plan.pointOfNoReturn();
            return plan.finish(
                "ship",
                (order, done) -> {
                  onRun.accept("plan once " + done.get(charge));
                  return new Stock.Take("ship").to("van");
                });
          });

  private final Cluster cluster =
      new Cluster(
          App.named("shop")
              .object("stock", new Stock(0))
              .object("till", new Till(0))
              .service(
                  Service.of("bank", Bank.class, new Bank()).withKeyLifetime(Duration.ofHours(3)))
              .saga(BUY)
              .saga(SETTLE),
          new Layout(1, 1, 1, Settings.DEFAULT),
          1,
          null);
  private final Node node = cluster.node(0);
  private int deaths;

  @BeforeEach
  void start() {
    cluster.time().runUntil(cluster::healthy, 60_000);
  }

  @Test
  void aFatalUndoHoldsUpNoStep() {
    dieIn("undo reserve");
    buy("refused", false);
    cluster.time().runFor(15_000);
    assertThat(deaths).isEqualTo(2);

    buy("sound", true);
    cluster.time().runFor(2000);

    assertThat(statusOf("buy", "sound")).isEqualTo("completed");
  }

  @Test
  void aFatalPlanAfterACallIsPutOff() {
    dieIn("plan");
    buy("odd", true);

    cluster.time().runFor(25_000);

    assertThat(deaths).isEqualTo(2);
    Response stalled = cluster.ask(node, new Request.ListStalled(0, "", 10));
    assertThat(Json.tree(stalled.body()).findValuesAsString("reason"))
        .singleElement()
        .asString()
        .contains("process has ended");
  }

  @Test
  void sagasThatShareAFatalStepShareItsWait() {
    dieIn("ship");

    for (int order = 0; order < 4; order++) {
      buy("order-" + order, true);
      cluster.time().runFor(6000);
    }

    assertThat(deaths).isEqualTo(2);
  }

  @Test
  void aCallbackThatIsFatalOnOneOutcomeHoldsUpNoOther() {
    dieIn("not sold");
    sell("refused", false);
    cluster.time().runFor(15_000);
    assertThat(deaths).isEqualTo(2);

    sell("sound", true);
    cluster.time().runFor(2000);

    Response till = cluster.ask(node, Request.read("till", "t"));
    assertThat(Json.tree(till.body()).findValue("settled").asInt()).isEqualTo(1);
    assertThat(deaths).isEqualTo(2);
  }

  @Test
  void aSagaWhoseLookAheadIsPutOffStaysShortOfItsPointOfNoReturn() {
    dieIn("plan once charged");
    cluster.ask(node, Request.start("settle", "odd", Json.write(new Order(true)), 0));
    cluster.time().runFor(15_000);
    assertThat(deaths).isEqualTo(2);
    Response waiting = cluster.ask(node, Request.inspect("settle", "odd"));
    assertThat(Json.tree(waiting.body()).has("decided")).isFalse();

    onRun = part -> {};
    cluster.time().runFor(120_000);
    assertThat(statusOf("settle", "odd")).isEqualTo("completed");
  }

  private String statusOf(String saga, String id) {
    return Json.tree(cluster.ask(node, Request.inspect(saga, id)).body()).path("status").asString();
  }

  private void sell(String id, boolean deliverable) {
    Response sold =
        cluster.ask(
            node,
            Request.invoke("till", "t", "sell", Json.write(new Till.Sell(id, deliverable)), id));
    assertThat(sold.code().succeeded()).isTrue();
  }

  private void dieIn(String fatal) {
    onRun =
        part -> {
          if (part.equals(fatal)) {
            deaths++;
            node.crash();
            Hang.thisTurn();
            cluster.time().afterMillis(1000, node::start);
          }
        };
  }

  private void buy(String id, boolean deliverable) {
    cluster.ask(node, Request.start("buy", id, Json.write(new Order(deliverable)), 0));
  }
}
