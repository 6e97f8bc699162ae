package dev.skald.tidewell;

import dev.skald.api.App;
import dev.skald.api.Index;
import dev.skald.api.Service;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** The marketplace as a Skald application. */
public final class Tidewell {
  private Tidewell() {}

  /** Pays through the provider at that address, with no limit on calls. */
  public static App app(URI provider) {
    return app(provider, 0, 0);
  }

  /** With limits on the whole cluster's calls to the provider; 0 is no limit. */
  public static App app(URI provider, int maxPerSecond, int maxInFlight) {
    return app(Payments.at(provider), maxPerSecond, maxInFlight, Checkout.SAGA.deadline());
  }

  /**
   * Puts a checkout whose id is {@code CUSTOMER:ANYTHING}, and its order, on the shard of that
   * customer's wallet, which saves two commits in six. It is off by default, because clients must
   * choose such ids, and it can be turned on only in a new cluster. See journal/prefixes.md.
   */
  public static App nearCustomers(App tidewell) {
    return tidewell.placeByPrefix("checkout").placeByPrefix("order");
  }

  /**
   * Finds a customer's checkouts. It is off by default, because it gives each checkout three more
   * rows and two more messages; turn it on for a help desk or a demo. See journal/indexes.md.
   */
  public static App withCustomerIndex(App tidewell) {
    return tidewell.index(Index.of(Checkout.SAGA, "byCustomer").by("input.customer"));
  }

  /**
   * Puts checkouts' outcomes and wallets' states in the feed. It is off by default, because each
   * checkout then logs more; turn it on to fill a warehouse. See journal/states-in-the-feed.md.
   */
  public static App withFullFeed(App tidewell) {
    return tidewell.addToFeed("checkout").addToFeed("wallet");
  }

  static App app(Payments payments, int maxPerSecond, int maxInFlight, Duration checkoutDeadline) {
    return App.named("tidewell")
        .object("stock", new Stock(0, 0))
        .object("wallet", new Wallet(0, 0))
        .object("order", new Order(null))
        .object("customer", new Customer(0, 0, 0, 0, List.of()))
        .saga(Checkout.within(checkoutDeadline))
        .service(
            Service.of("payments", Payments.class, payments)
                .withKeyLifetime(Duration.ofHours(24))
                .withLimits(maxPerSecond, maxInFlight));
  }
}
