package dev.skald.marketplace;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.skald.api.App;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.marketplace.demo.FakePartners;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.FakeWorker;
import dev.skald.testkit.Follower;
import dev.skald.testkit.SagaRun;
import dev.skald.testkit.SagaRun.Status;
import dev.skald.testkit.Sim;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A simulated marketplace with a few buyers and listings, which is audited whenever it settles. */
final class Market {
  /** Short, so that no saga outlasts the retention before it is audited. */
  static final Duration GRACE = Duration.ofSeconds(20);

  static final Saga<Fee, Boolean> FEE = Fee.saga(GRACE);
  static final long FEE_CENTS = 900;
  static final long DEPOSIT = 10_000;
  static final int POINTS = 100;
  static final int UNITS = 12;
  static final List<String> BUYERS = List.of("ada", "bob");
  static final List<String> SELLERS = List.of("potter", "smith", "closed");
  static final Map<String, Listing.Open> LISTINGS =
      new TreeMap<>(
          Map.of(
              "mug", new Listing.Open("potter", 1_000, UNITS),
              "anvil", new Listing.Open("smith", 30_000, UNITS),
              "hat", new Listing.Open("closed", 2_000, UNITS)));

  private static final URI PARTNERS = URI.create("https://partners.example");
  private static final Loyalty LOYALTY =
      new Loyalty(URI.create("https://loyalty.example"), "A".repeat(32));

  final FakePartners partners = new FakePartners();
  private final Sim sim;
  private final Map<String, Order> orders = new TreeMap<>();
  private final Map<String, Payroll> payrolls = new TreeMap<>();
  private final List<SagaRun<Boolean>> fees = new ArrayList<>();
  private final FakeWorker loyalty = new FakeWorker();
  private final Map<String, Reward> rewards = new TreeMap<>();
  private final Follower<Follower.Change<Listing>> listingFeed;
  private final Follower<Follower.Ended> orderFeed;
  private final Map<String, Listing> listingsInFeed = new TreeMap<>();
  private final List<String> outcomesInFeed = new ArrayList<>();

  static App app() {
    return Marketplace.app(PARTNERS, GRACE, LOYALTY);
  }

  Market(Sim sim) throws Refusal {
    this.sim = sim;
    sim.serve(
        PARTNERS.getHost(),
        request -> {
          String key = request.header("Idempotency-Key").orElseThrow();
          var answer = partners.answer(request.path(), key, request.body());
          return FakeResponse.json(answer.status(), answer.text());
        });
    sim.serve(LOYALTY.endpoint().getHost(), loyalty.step(Loyalty.Redeem.class, this::redeem));
    listingFeed = sim.follow(Listing.class);
    orderFeed = sim.follow(Order.SAGA);
    for (String buyer : BUYERS) {
      sim.send(new Wallet.Deposit(DEPOSIT), buyer);
    }
    for (var listing : LISTINGS.entrySet()) {
      sim.send(listing.getValue(), listing.getKey());
    }
    sim.invariant("money", this::auditMoney)
        .invariant("stock", this::auditStock)
        .invariant("deliveries", this::auditDeliveries)
        .invariant("indexes", this::auditIndexes)
        .invariant("feed", this::auditFeed);
  }

  SagaRun<Long> order(Saga<Order, Long> plan, String id, Order order) {
    orders.put(id, order);
    return sim.start(plan, id, order);
  }

  SagaRun<Void> payroll(String id, List<Payroll.Share> shares) {
    payrolls.put(id, new Payroll(shares));
    return sim.start(Payroll.SAGA, id, payrolls.get(id));
  }

  SagaRun<Boolean> fee(String card, String spareCard) {
    fees.add(sim.start(FEE, "fee-" + fees.size(), new Fee(card, spareCard, FEE_CENTS)));
    return fees.getLast();
  }

  SagaRun<Long> reward(String id, Reward reward) {
    rewards.put(id, reward);
    return sim.start(Reward.SAGA, id, reward);
  }

  private Loyalty.Credit redeem(Loyalty.Redeem step) throws Refusal {
    if (redeemed() + step.points() > POINTS) {
      throw new Refusal("too few points");
    }
    return new Loyalty.Credit(step.points());
  }

  /** A point is worth a cent, and the buyers share one stock of them. */
  long redeemed() {
    return loyalty.inEffect(Loyalty.Redeem.class).stream().mapToLong(Loyalty.Redeem::points).sum();
  }

  private void auditMoney() {
    long rewarded =
        completed(Reward.SAGA, rewards).stream().mapToLong(id -> rewards.get(id).points()).sum();
    assertEquals(rewarded, redeemed());
    long inWallets = BUYERS.stream().mapToLong(key -> sim.state(Wallet.class, key).cents()).sum();
    long owed = SELLERS.stream().mapToLong(this::owed).sum();
    long earned = FEE_CENTS * fees.stream().filter(fee -> fee.status() == Status.COMPLETED).count();
    assertEquals(
        BUYERS.size() * DEPOSIT + partners.balance(), inWallets + owed + earned - rewarded);

    LISTINGS.forEach(
        (key, listing) -> {
          long paid =
              completed(Payroll.SAGA, payrolls).stream()
                  .flatMap(id -> payrolls.get(id).shares().stream())
                  .filter(share -> share.seller().equals(listing.seller()))
                  .mapToLong(Payroll.Share::cents)
                  .sum();
          assertEquals(sold(key) * listing.priceCents() - paid, owed(listing.seller()), key);
        });
  }

  private void auditStock() {
    for (String key : LISTINGS.keySet()) {
      Listing listing = sim.state(Listing.class, key);
      assertEquals(UNITS - sold(key), listing.available(), key);
      assertEquals(0, listing.held(), key);
    }
  }

  private void auditDeliveries() {
    List<String> paid = completed(Order.SAGA, orders);
    var undeliverable =
        paid.stream().filter(id -> orders.get(id).address().equals("nowhere")).toList();
    assertEquals(undeliverable, sim.find(Ticket.OPEN));
    assertEquals(paid.size() - undeliverable.size(), partners.deliveries());
  }

  private void auditIndexes() {
    assertEquals(List.of(), sim.find(Order.WAITING, "review"));
    assertEquals(
        SELLERS.stream().filter(key -> owed(key) > 0).sorted().toList(), sim.find(Seller.OWED));
    LISTINGS.forEach(
        (key, listing) ->
            assertEquals(
                sold(key) == UNITS ? List.of(key) : List.of(),
                sim.find(Listing.SOLD_OUT, listing.seller())));
    for (String buyer : BUYERS) {
      assertEquals(
          completed(Order.SAGA, orders).stream()
              .filter(id -> orders.get(id).buyer().equals(buyer))
              .toList(),
          sim.find(Order.BY_BUYER, buyer, "completed"));
    }
  }

  /** The feed has each order's outcome exactly once, and ends at each listing's present state. */
  private void auditFeed() {
    orderFeed.poll().forEach(ended -> outcomesInFeed.add(ended.id() + " " + ended.status()));
    assertEquals(
        orders.keySet().stream().map(id -> id + " " + sim.saga(Order.SAGA, id).status()).toList(),
        outcomesInFeed.stream().sorted().toList());

    for (var change : listingFeed.poll()) {
      change.state().ifPresent(state -> listingsInFeed.put(change.key(), state));
    }
    for (String key : LISTINGS.keySet()) {
      assertEquals(sim.state(Listing.class, key), listingsInFeed.get(key));
    }
  }

  private long owed(String seller) {
    return sim.state(Seller.class, seller).cents();
  }

  private long sold(String listing) {
    return completed(Order.SAGA, orders).stream()
        .flatMap(id -> orders.get(id).lines().stream())
        .filter(line -> line.listing().equals(listing))
        .mapToLong(Purchase::units)
        .sum();
  }

  private <I> List<String> completed(Saga<I, ?> saga, Map<String, I> started) {
    return started.keySet().stream()
        .filter(id -> sim.saga(saga, id).status() == Status.COMPLETED)
        .toList();
  }
}
