package dev.skald.simulation.load;

import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Order;
import dev.skald.tidewell.Stock;
import dev.skald.tidewell.Wallet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Tidewell's checkouts, with scarce stock, poor customers, declined cards and nowhere to ship to.
 */
public final class CheckoutLoad implements Load {
  private static final long PLENTY = 1_000_000;
  private static final String SCARCE = "scarce";
  private static final String POOR = "poor";

  private final Client client;
  private final Dice dice;
  private final Timeline time;
  private final Provider provider;
  private final List<String> skus;
  private final List<String> customers;
  private final Map<String, Long> stocked = new TreeMap<>();
  private final Map<String, Long> deposited = new TreeMap<>();
  private final Map<SagaWatch, Checkout> carts = new LinkedHashMap<>();

  /** Fills the shop before it returns. */
  public CheckoutLoad(Client client, Dice dice, Timeline time, Provider provider) {
    this.client = client;
    this.dice = dice;
    this.time = time;
    this.provider = provider;
    skus = dice.keys("s", 5);
    customers = dice.keys("c", 4);
    List<Request> supplies = new ArrayList<>(List.of(restock(SCARCE, 5), deposit(POOR, 300)));
    skus.forEach(sku -> supplies.add(restock(sku, PLENTY)));
    customers.forEach(customer -> supplies.add(deposit(customer, PLENTY)));
    client.ask(supplies);
  }

  private Request restock(String sku, long quantity) {
    stocked.merge(sku, quantity, Long::sum);
    return client.call("stock", sku, new Stock.Restock(quantity));
  }

  private Request deposit(String customer, long amount) {
    deposited.merge(customer, amount, Long::sum);
    return client.call("wallet", customer, new Wallet.Deposit(amount));
  }

  @Override
  public void act() {
    if (dice.chance(0.1)) {
      client.persist(dice.chance(0.5) ? restock(SCARCE, 3) : deposit(POOR, 200));
      return;
    }
    List<Checkout.Line> lines = new ArrayList<>();
    for (int count = dice.between(1, 3); count > 0; count--) {
      lines.add(
          new Checkout.Line(dice.chance(0.15) ? SCARCE : dice.pick(skus), dice.between(1, 3)));
    }
    Checkout cart =
        new Checkout(
            dice.chance(0.1) ? POOR : dice.pick(customers),
            lines,
            dice.between(1, 200),
            dice.chance(0.25) ? 0 : dice.between(1, 900),
            dice.chance(0.1) ? "declined" : "ok",
            new Checkout.Address(dice.chance(0.1) ? "ZZ" : "GB"),
            null);
    boolean mayRefuse =
        doomed(cart)
            || cart.customer().equals(POOR)
            || lines.stream().anyMatch(l -> l.sku().equals(SCARCE));
    SagaWatch saga =
        new SagaWatch(
            client,
            dice,
            time,
            "checkout",
            client.newName("order"),
            Checkout.SAGA.deadline(),
            mayRefuse);
    carts.put(saga, cart);
    saga.start(cart);
  }

  private static boolean doomed(Checkout cart) {
    return cart.address().country().equals("ZZ")
        || (cart.cardAmount() > 0 && cart.card().equals("declined"));
  }

  @Override
  public void catchUp() {
    SagaWatch.catchUp(client, List.copyOf(carts.keySet()));
  }

  @Override
  public void audit() {
    Map<String, Long> reserved = new HashMap<>();
    Map<String, Long> spent = new HashMap<>();
    List<String> ids = carts.keySet().stream().map(SagaWatch::id).toList();
    Iterator<Order> orders = client.states("order", ids, Order.class).iterator();
    carts.forEach(
        (saga, cart) -> {
          saga.audit();
          String chargeId =
              saga.auditCharges(provider, cart.cardAmount()).map(Provider.Charge::id).orElse(null);
          Order.Shipment expected = null;
          if (saga.completed()) {
            Invariant.SAGAS_ARE_ATOMIC.require(!doomed(cart), () -> saga + " completed " + cart);
            cart.lines().forEach(line -> reserved.merge(line.sku(), line.quantity(), Long::sum));
            spent.merge(cart.customer(), cart.walletAmount(), Long::sum);
            expected =
                new Order.Shipment(
                    cart.customer(),
                    cart.lines(),
                    cart.walletAmount(),
                    cart.cardAmount(),
                    chargeId);
          }
          Invariant.SAGAS_ARE_ATOMIC.requireEqual(
              "The shipment of " + saga, orders.next().shipment(), expected);
        });
    stocked.forEach(
        (sku, total) -> {
          Stock stock = client.state("stock", sku, Stock.class);
          balance(
              "stock/" + sku,
              stock.available(),
              stock.reserved(),
              total,
              reserved.getOrDefault(sku, 0L));
        });
    deposited.forEach(
        (customer, total) -> {
          Wallet wallet = client.state("wallet", customer, Wallet.class);
          balance(
              "wallet/" + customer,
              wallet.balance(),
              wallet.spent(),
              total,
              spent.getOrDefault(customer, 0L));
        });
  }

  /** The purchases that clients know to have started. */
  public List<String> known() {
    return carts.keySet().stream().filter(SagaWatch::exists).map(SagaWatch::id).toList();
  }

  public void requireStarted(Client restored, List<String> ids) {
    for (String id : ids) {
      Invariant.ACKNOWLEDGED_IS_DURABLE.require(
          restored.ask(Request.inspect("checkout", id)).status() == 200,
          () -> id + " was answered before the backup began, but is not in it");
    }
  }

  /** Sends every purchase to a restored cluster again, as clients that got no answer would. */
  public void repeatAll(Client restored) {
    carts.forEach(
        (saga, cart) ->
            restored.persist(Request.start("checkout", saga.id(), Json.write(cart), 0)));
  }

  /** Supplies that came after the backup are lost, so a purchase may end otherwise than it did. */
  public void auditRestored(Client restored, Provider provider, Predicate<String> unconfirmed) {
    Map<String, Long> bought = new HashMap<>();
    carts.forEach(
        (saga, cart) -> {
          JsonNode end = restored.askOk(Request.inspect("checkout", saga.id()));
          boolean completed = end.path("status").asString().equals("completed");
          Invariant.EVERYTHING_ENDS.require(
              completed || end.path("status").asString().equals("compensated"),
              () -> saga + " is " + end);
          Invariant.SCHEDULES_ONCE_NEVER_EARLY.require(
              !saga.completed()
                  || unconfirmed.test(saga.id())
                  || !end.path("reason").asString("").contains("not decided"),
              () -> saga + " had completed, but timed out after the restore");
          int charges = provider.charges(saga.id()).size();
          Invariant.STEPS_APPLY_ONCE.require(
              charges == 1 || (charges == 0 && !(completed && cart.cardAmount() > 0)),
              () -> saga + " is " + end + " with the charges " + provider.charges(saga.id()));
          Invariant.SAGAS_ARE_ATOMIC.requireEqual(
              "Whether " + saga + " was shipped",
              restored.state("order", saga.id(), Order.class).shipment() != null,
              completed);
          if (completed) {
            cart.lines().forEach(line -> bought.merge(line.sku(), line.quantity(), Long::sum));
            bought.merge(cart.customer(), cart.walletAmount(), Long::sum);
          }
        });
    for (String sku : stocked.keySet()) {
      Stock stock = restored.state("stock", sku, Stock.class);
      long total = sku.equals(SCARCE) ? stock.available() + stock.reserved() : PLENTY;
      balance(
          "stock/" + sku, stock.available(), stock.reserved(), total, bought.getOrDefault(sku, 0L));
    }
    for (String customer : deposited.keySet()) {
      Wallet wallet = restored.state("wallet", customer, Wallet.class);
      long total = customer.equals(POOR) ? wallet.balance() + wallet.spent() : PLENTY;
      balance(
          "wallet/" + customer,
          wallet.balance(),
          wallet.spent(),
          total,
          bought.getOrDefault(customer, 0L));
    }
  }

  private static void balance(String object, long free, long taken, long putIn, long bought) {
    Invariant.ACKNOWLEDGED_IS_DURABLE.requireEqual("The total of " + object, free + taken, putIn);
    Invariant.SAGAS_ARE_ATOMIC.requireEqual("What was taken from " + object, taken, bought);
    Invariant.SAGAS_ARE_ATOMIC.require(free >= 0, () -> object + " is overdrawn");
  }
}
