package dev.skald.tickets;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.skald.api.App;
import dev.skald.api.Refusal;
import dev.skald.testkit.Deployment;
import dev.skald.testkit.SagaRun;
import dev.skald.testkit.SagaRun.Status;
import dev.skald.testkit.Sim;
import dev.skald.tickets.loyalty.LoyaltyBoxOffice;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BoxOfficeTest {
  private static final URI PROVIDER = URI.create("https://cards.example");
  private static final long PRICE = 2500;
  private static final int SEATS = 30;

  private static App app() {
    return BoxOffice.app(PROVIDER);
  }

  private static FakeProvider open(Sim sim) throws Refusal {
    FakeProvider provider = new FakeProvider();
    sim.serve(PROVIDER.getHost(), provider);
    sim.send(new Show.Open(SEATS, PRICE), "hamlet");
    return provider;
  }

  private static SagaRun<Void> buy(Sim sim, String id, int seat, String card) {
    return sim.start(Sale.SAGA, id, new Sale("hamlet", seat, "ada", card));
  }

  /** Checks that this many seats are taken, issued and paid for, and that no money is in limbo. */
  private static void assertSold(int seats, Sim sim, FakeProvider provider) {
    assertEquals(seats, sim.state(Show.class, "hamlet").taken());
    assertEquals(new Customer(seats, seats * PRICE), sim.state(Customer.class, "ada"));
    assertEquals(seats * PRICE, provider.capturedCents());
    assertEquals(0, provider.openCents());
  }

  @Test
  void aCardWithNoChallengePaysAtOnce() throws Refusal {
    Sim sim = Sim.of(app());
    FakeProvider provider = open(sim);

    assertEquals(Status.COMPENSATED, buy(sim, "s1", 1, "declined").await());
    assertEquals(Status.COMPLETED, buy(sim, "s2", 1, "plain").await());

    assertEquals(Optional.of("s2"), sim.call(new Show.Holder(1), "hamlet"));
    assertSold(1, sim, provider);
  }

  @Test
  void theSeatIsHeldUntilTheBankApproves() throws Refusal {
    Sim sim = Sim.of(app());
    FakeProvider provider = open(sim);
    SagaRun<Void> sale = buy(sim, "s1", 1, "3ds");
    sim.advance(Duration.ofMinutes(5));

    assertEquals(
        Optional.of("https://bank.example/s1"), sale.published("challengeUrl", String.class));
    assertEquals(Status.COMPENSATED, buy(sim, "rival", 1, "plain").await());
    provider.challenge("s1", true);
    assertTrue(sale.signal("challenged", new Sale.Challenged()));

    assertEquals(Status.COMPLETED, sale.await());
    assertSold(1, sim, provider);
  }

  @Test
  void aFailedChallengeFreesTheSeat() throws Refusal {
    Sim sim = Sim.of(app());
    FakeProvider provider = open(sim);
    SagaRun<Void> sale = buy(sim, "s1", 1, "3ds");
    sim.advance(Duration.ofMinutes(1));

    provider.challenge("s1", false);
    assertTrue(sale.signal("challenged", new Sale.Challenged()));

    assertEquals(Status.COMPENSATED, sale.await());
    assertEquals("the bank did not approve", sale.reason());
    assertSold(0, sim, provider);
  }

  @Test
  void withNoWebhookTheProviderDecidesAtTheTimeOut() throws Refusal {
    Sim sim = Sim.of(app());
    FakeProvider provider = open(sim);
    SagaRun<Void> approved = buy(sim, "approved", 1, "3ds");
    SagaRun<Void> abandoned = buy(sim, "abandoned", 2, "3ds");
    sim.advance(Sale.CHALLENGE_TIME.minusSeconds(1));
    provider.challenge("approved", true);
    assertEquals(Status.RUNNING, abandoned.status());

    assertEquals(Status.COMPLETED, approved.await());
    assertEquals(Status.COMPENSATED, abandoned.await());

    assertFalse(abandoned.signal("challenged", new Sale.Challenged()));
    assertEquals(FakeProvider.Status.CANCELLED, provider.status("abandoned"));
    assertSold(1, sim, provider);
  }

  @Test
  void anUpgradeAndARollbackUnderFaultsKeepSeatsMoneyAndPoints() {
    Sim.explore(
        10,
        BoxOfficeTest::app,
        sim -> {
          FakeProvider provider = open(sim);
          List<SagaRun<Void>> sales = new ArrayList<>();
          SagaRun<Void> atTheBank = buy(sim, "at-the-bank", 1, "3ds");
          sales.add(atTheBank);

          Deployment upgrade = sim.deploy(LoyaltyBoxOffice.app(PROVIDER));
          while (upgrade.nextNode()) {
            sales.add(buy(sim, "upgrading-" + sales.size(), sales.size() + 1, "plain"));
          }
          upgrade.finish();
          provider.challenge("at-the-bank", true);
          atTheBank.signal("challenged", new Sale.Challenged());
          for (int i = 0; i < 4; i++) {
            Sale sale = new Sale("hamlet", sales.size() + 1, "ada", "plain");
            sales.add(sim.start(LoyaltyBoxOffice.SALE, "new-" + i, sale));
          }
          sim.settle();
          int points = points(sim);
          assertTrue(points >= completed(sales.subList(sales.size() - 4, sales.size())));

          Deployment rollback = sim.deploy(app());
          while (rollback.nextNode()) {
            sales.add(buy(sim, "rolling-back-" + sales.size(), sales.size() + 1, "plain"));
          }
          rollback.finish();
          sales.add(buy(sim, "after", sales.size() + 1, "plain"));
          sim.settle();
          assertSold(completed(sales), sim, provider);
          assertEquals(List.of(), sim.stalled());

          sim.upgrade(LoyaltyBoxOffice.app(PROVIDER));
          assertEquals(points, points(sim), "the old build kept the field that it can't see");
        });
  }

  @Test
  void aRollbackIsRefusedWhileASaleOfTheNewPlanIsAtTheBank() throws Refusal {
    Sim sim = Sim.of(app());
    FakeProvider provider = open(sim);
    sim.upgrade(LoyaltyBoxOffice.app(PROVIDER));
    SagaRun<Void> sale =
        sim.start(LoyaltyBoxOffice.SALE, "s1", new Sale("hamlet", 1, "ada", "3ds"));

    String why = assertThrows(RuntimeException.class, () -> sim.upgrade(app())).toString();
    assertTrue(why.contains("sale"), why);

    provider.challenge("s1", true);
    assertEquals(Status.COMPLETED, sale.await());
    sim.upgrade(app());
    assertSold(1, sim, provider);
  }

  private static int completed(List<SagaRun<Void>> sales) {
    return (int) sales.stream().filter(sale -> sale.await() == Status.COMPLETED).count();
  }

  private static int points(Sim sim) {
    return sim.state(dev.skald.tickets.loyalty.Customer.class, "ada").points();
  }
}
