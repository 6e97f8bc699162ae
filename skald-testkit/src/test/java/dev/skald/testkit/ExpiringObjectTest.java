package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Recurrence;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Layout;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Sagas end, though they outlast the time-out that their steps and undos renew. */
class ExpiringObjectTest {
  private static final int CARTS = 20;
  private static final int ORDERS = 200;

  /** Its first turn starts its bills. Each bill renews it too, if {@code billsRenew}. */
  record Cart(boolean open, int bills) {
    Cart renewed(Turn<Cart> turn, boolean billsRenew) {
      if (!open) {
        turn.schedule("bill", Recurrence.every(Duration.ofMillis(700)), new Bill(billsRenew));
      }
      turn.schedule("expiry", turn.now().plusMillis(500), new Expire());
      return new Cart(true, bills);
    }

    record Bill(boolean renews) implements Event<Cart> {
      @Override
      public Cart apply(Cart cart, Turn<Cart> turn) {
        Cart billed = new Cart(true, cart.bills + 1);
        return renews ? billed.renewed(turn, true) : billed;
      }
    }

    record Expire() implements Event<Cart> {
      @Override
      public Cart apply(Cart cart, Turn<Cart> turn) {
        turn.delete();
        return cart;
      }
    }

    record Touch(boolean billsRenew) implements Step<Cart> {
      @Override
      public Cart apply(Cart cart, Turn<Cart> turn) {
        return cart.renewed(turn, billsRenew);
      }

      @Override
      public Cart undo(Cart cart, Turn<Cart> turn) {
        return cart.renewed(turn, billsRenew);
      }
    }
  }

  record Order(String cart, boolean billsRenew, String second, boolean paid) {}

  private static final Saga<Order, Void> ORDER =
      Saga.of(
          "order",
          Order.class,
          plan -> {
            plan.step("hold", (order, done) -> new Cart.Touch(order.billsRenew).to(order.cart));
            plan.awaitSignal("go", Boolean.class, Duration.ofSeconds(30));
            plan.step(
                "confirm", (order, done) -> new Cart.Touch(order.billsRenew).to(order.second));
            plan.require("paid", (order, done) -> order.paid, "it was not paid");
            var rest = plan.pointOfNoReturn();
            return rest.step(
                "ship", (order, done) -> new Cart.Touch(order.billsRenew).to(order.cart));
          });

  @ParameterizedTest
  @CsvSource({
    "false,200,0",
    "true,200,0",
    "false,80000,0",
    "true,80000,0",
    "false,200,15000",
    "true,200,15000"
  })
  void everySagaEndsAndEveryCartExpires(boolean billsRenew, int roundTripMicros, int turnMicros) {
    App app = App.named("carts").object("cart", new Cart(false, 0)).saga(ORDER);
    Cluster cluster = new Cluster(app, new Layout(3, 1, 2, Settings.DEFAULT), 1, null);
    assertThat(cluster.time().runUntil(cluster::healthy, 60_000)).isTrue();
    cluster.network().setRoundTripMicros(roundTripMicros);
    cluster.nodes().forEach(node -> node.setCosts(new Costs(turnMicros, 0, 0, 0)));
    cluster.time().runFor(5000);
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < ORDERS + 10; i++) {
      String cart = "c" + random.nextInt(CARTS);
      String second = random.nextBoolean() ? cart : "spare" + i;
      Order order = new Order(cart, billsRenew, second, random.nextBoolean());
      if (i < ORDERS) {
        send(cluster, Request.start("order", "o" + i, Json.write(order), 0));
      }
      send(
          cluster, Request.signal("order", "o" + (i - random.nextInt(10)), "go", Json.write(true)));
      cluster.time().runFor(random.nextInt(200));
    }
    cluster.time().runFor(400_000);

    Map<String, Integer> ends = new TreeMap<>();
    for (int i = 0; i < ORDERS; i++) {
      ends.merge(
          ask(cluster, Request.inspect("order", "o" + i)).path("status").asString(),
          1,
          Integer::sum);
    }
    assertThat(ends).containsOnlyKeys("completed", "compensated");
    for (int i = 0; i < CARTS; i++) {
      assertThat(
              ask(cluster, Request.read("cart", "c" + i))
                  .path("state")
                  .path("open")
                  .asBoolean(false))
          .isFalse();
    }
  }

  private static void send(Cluster cluster, Request request) {
    cluster.node(0).submit(List.of(request), answers -> {});
  }

  private static JsonNode ask(Cluster cluster, Request request) {
    return Json.tree(cluster.ask(cluster.node(0), request).body());
  }
}
