package dev.skald.marketplace;

import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.testkit.SagaRun;
import dev.skald.testkit.Sim;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Random trade on three nodes that fail, audited by {@link Market}. */
class FaultsTest {
  private static final List<String> CARDS = List.of("visa", "visa", "visa", "declined", "slow");
  private static final List<String> ADDRESSES = List.of("home", "home", "nowhere");

  @Test
  void moneyStockIndexesAndTheFeedAgree() {
    Sim.explore(12, Market::app, FaultsTest::trade);
  }

  private static void trade(Sim sim) throws Refusal {
    Market market = new Market(sim);
    market.fee("declined", pick(sim, CARDS));
    market.fee(pick(sim, CARDS), "declined");
    placeOrders(sim, market, Order.SAGA, "first-");
    sim.route(Order.WITHOUT_REVIEW);
    placeOrders(sim, market, Order.WITHOUT_REVIEW, "routed-");
    paySellers(sim, market, "early");
    sim.clearRoute(Order.SAGA);
    placeOrders(sim, market, Order.SAGA, "last-");
    sim.advance(Payment.TIME_LIMIT);
    market.partners.wakeUp();
    paySellers(sim, market, "late");
  }

  private static void placeOrders(Sim sim, Market market, Saga<Order, Long> plan, String prefix) {
    for (int i = 0; i < 5; i++) {
      List<Purchase> lines =
          List.of(
              new Purchase("mug", sim.random().nextInt(1, 3)),
              new Purchase(
                  pick(sim, List.of("anvil", "anvil", "hat")), sim.random().nextInt(1, 3)));
      Order order =
          new Order(pick(sim, Market.BUYERS), pick(sim, CARDS), pick(sim, ADDRESSES), lines);
      market.reward(prefix + i, new Reward(order.buyer(), 15, pick(sim, Market.SELLERS)));
      SagaRun<Long> run = market.order(plan, prefix + i, order);
      sim.advance(Duration.ofMillis(sim.random().nextInt(1, 500)));
      if (sim.random().nextInt(6) == 0) {
        run.cancel();
      } else if (plan.equals(Order.SAGA)) {
        assertFalse(run.signal("review", Order.Verdict.PENDING));
        run.signal("review", pick(sim, List.of(Order.Verdict.APPROVED, Order.Verdict.REJECTED)));
      }
    }
  }

  private static void paySellers(Sim sim, Market market, String id) {
    market.payroll(
        id,
        sim.find(Seller.OWED).stream()
            .filter(key -> sim.random().nextInt(3) > 0)
            .map(key -> new Payroll.Share(key, 1_000))
            .toList());
  }

  private static <T> T pick(Sim sim, List<T> choices) {
    return choices.get(sim.random().nextInt(choices.size()));
  }
}
