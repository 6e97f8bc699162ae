package dev.skald.marketplace;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.skald.api.Refusal;
import dev.skald.testkit.SagaRun;
import dev.skald.testkit.SagaRun.Status;
import dev.skald.testkit.Sim;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each feature by itself. {@link Market} audits the books after every test. */
class MarketplaceTest {
  private static final Purchase MUG = new Purchase("mug", 1);
  private static final Purchase ANVIL = new Purchase("anvil", 1);
  private static final Purchase TWO_ANVILS = new Purchase("anvil", 2);

  private final Sim sim = Sim.of(Market.app());
  private final Market market;

  MarketplaceTest() throws Refusal {
    market = new Market(sim);
  }

  @AfterEach
  void audit() {
    sim.settle();
  }

  private SagaRun<Long> order(String id, String card, Purchase... lines) {
    return market.order(Order.SAGA, id, new Order("ada", card, "home", List.of(lines)));
  }

  @Test
  void theCardPaysOnlyWhenTheWalletHasTooLittle() {
    assertEquals(1_000, order("small", "visa", MUG).result(Long.class));
    assertEquals(31_000, order("large", "visa", MUG, ANVIL).result(Long.class));

    assertEquals(new Wallet(9_000), sim.state(Wallet.class, "ada"));
    assertEquals(31_000, market.partners.balance());
  }

  @Test
  void pointsComeBackIfTheBankRefusesTheReward() {
    assertEquals(60, market.reward("r1", new Reward("ada", 60, "ada")).result(Long.class));
    assertEquals(Status.COMPENSATED, market.reward("r2", new Reward("ada", 40, "closed")).await());
    var greedy = market.reward("r3", new Reward("ada", 41, "ada"));

    assertEquals(Status.COMPENSATED, greedy.await());
    assertEquals("too few points", greedy.reason());
    assertEquals(60, market.redeemed());
  }

  @Test
  void oneSoldOutLineUndoesTheOthers() {
    assertEquals(Status.COMPLETED, order("all", "visa", new Purchase("mug", Market.UNITS)).await());
    var late = order("late", "visa", ANVIL, MUG);

    assertEquals(Status.COMPENSATED, late.await());
    assertEquals("purchase/late~order.buy.mug: sold out", late.reason());
  }

  @Test
  void theTimeLimitFreesTheStockAndTheLateChargeIsReversed() {
    var order = order("o1", "slow", ANVIL);
    sim.advance(Payment.TIME_LIMIT.minusSeconds(1));
    assertEquals(1, sim.state(Listing.class, "anvil").held());
    sim.advance(Duration.ofSeconds(3));
    assertEquals(0, sim.state(Listing.class, "anvil").held());
    assertEquals(30_000, market.partners.balance());

    market.partners.wakeUp();

    assertEquals(Status.COMPENSATED, order.await());
    assertEquals(0, market.partners.balance());
  }

  @Test
  void aReviewPassesOverAPendingVerdict() {
    var order = order("o1", "visa", TWO_ANVILS);
    sim.advance(Duration.ofHours(1));

    assertFalse(order.signal("review", Order.Verdict.PENDING));
    assertEquals(List.of("o1"), sim.find(Order.WAITING, "review"));
    assertTrue(order.signal("review", Order.Verdict.REJECTED));

    assertEquals(Status.COMPENSATED, order.await());
    assertEquals("rejected in review", order.reason());
  }

  @Test
  void newOrdersGoBackToTheFirstPlanWhileOneAwaitsReview() {
    var waiting = order("waiting", "visa", TWO_ANVILS);
    sim.route(Order.WITHOUT_REVIEW);
    Order large = new Order("bob", "visa", "home", List.of(TWO_ANVILS));

    assertEquals(Status.COMPLETED, market.order(Order.WITHOUT_REVIEW, "routed", large).await());
    assertEquals(Status.RUNNING, waiting.status());
    assertTrue(waiting.signal("review", Order.Verdict.APPROVED));
    assertEquals(Status.COMPLETED, waiting.await());
  }

  @Test
  void aRefusedDeliveryOpensATicket() {
    Order lost = new Order("ada", "visa", "nowhere", List.of(MUG));

    assertEquals(Status.COMPLETED, market.order(Order.SAGA, "o1", lost).await());
    assertEquals(new Ticket("no such address"), sim.state(Ticket.class, "o1"));
  }

  @Test
  void theSpareCardPaysAFeeAfterThreeRounds() {
    var fee = market.fee("declined", "visa");
    sim.advance(Market.GRACE.multipliedBy(2).minusSeconds(1));
    assertEquals(0, market.partners.balance());

    assertTrue(fee.result(Boolean.class));
    assertTrue(fee.timeline().contains("charge#3 refused"), fee.timeline().toString());
  }

  @Test
  void oneClosedAccountUndoesThePayroll() {
    order("o1", "visa", MUG, new Purchase("hat", 1)).await();
    var potter = new Payroll.Share("potter", 1_000);
    var closed = new Payroll.Share("closed", 2_000);

    assertEquals(Status.COMPENSATED, market.payroll("both", List.of(potter, closed)).await());
    assertEquals(0, market.partners.balance());
    assertEquals(Status.COMPLETED, market.payroll("one", List.of(potter)).await());
    assertEquals(-1_000, market.partners.balance());
  }
}
