package dev.skald.simulation.load;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Order;
import dev.skald.tidewell.Stock;
import dev.skald.tidewell.Wallet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Plain checkouts over so many items and wallets that no shard is hot, for large clusters. */
public final class SpreadLoad {
  private static final int PATIENCE_MILLIS = 30_000;
  private static final long PLENTY = 1_000_000;

  private final Client client;
  private final Timeline time;
  private final RandomGenerator random;
  private final List<String> keys;
  private final List<String> orders = new ArrayList<>();

  /** Fills a shop of {@code size} items and wallets before it returns. */
  public SpreadLoad(Client client, Timeline time, RandomGenerator random, int size) {
    this.time = time;
    this.client = client;
    this.random = random;
    keys = IntStream.range(0, size).mapToObj(i -> client.newName("spread")).toList();
    List<Request> supplies = new ArrayList<>();
    for (String key : keys) {
      supplies.add(client.call("stock", key, new Stock.Restock(PLENTY)));
      supplies.add(client.call("wallet", key, new Wallet.Deposit(PLENTY)));
    }
    client.ask(supplies);
  }

  /** Starts one checkout, of one unit for one coin and a charge to a card. */
  public void act() {
    Checkout cart =
        new Checkout(
            anyKey(),
            List.of(new Checkout.Line(anyKey(), 1)),
            1,
            100,
            "ok",
            new Checkout.Address("GB"),
            null);
    orders.add(client.newName("order"));
    client.persist(Request.start("checkout", orders.getLast(), Json.write(cart), 0));
  }

  /** Waits for all to end, checks that the books balance, and returns how many completed. */
  public long audit() {
    Invariant.EVERYTHING_ENDS.require(
        time.runUntil(client::idle, PATIENCE_MILLIS), () -> "A start gets no answer");
    List<Request> waits =
        orders.stream()
            .<Request>map(id -> new Request.Inspect(new Address("checkout", id), PATIENCE_MILLIS))
            .toList();
    List<Response> answers = client.ask(waits);
    List<String> ends = answers.stream().map(SpreadLoad::status).toList();
    Invariant.EVERYTHING_ENDS.require(
        ends.stream().allMatch(status -> status.endsWith("ed")),
        () ->
            "Not ended: "
                + answers.stream()
                    .filter(a -> !status(a).endsWith("ed"))
                    .limit(5)
                    .map(a -> Json.tree(a.body()))
                    .toList());
    long completed = ends.stream().filter("completed"::equals).count();
    long shipped =
        client.states("order", orders, Order.class).stream()
            .map(Order::shipment)
            .filter(Objects::nonNull)
            .count();
    long reserved =
        client.states("stock", keys, Stock.class).stream().mapToLong(Stock::reserved).sum();
    long spent =
        client.states("wallet", keys, Wallet.class).stream().mapToLong(Wallet::spent).sum();
    Invariant.SAGAS_ARE_ATOMIC.requireEqual(
        "Shipped, reserved and spent",
        List.of(shipped, reserved, spent),
        List.of(completed, completed, completed));
    return completed;
  }

  private static String status(Response response) {
    return Json.tree(response.body()).path("status").asString();
  }

  private String anyKey() {
    return keys.get(random.nextInt(keys.size()));
  }
}
