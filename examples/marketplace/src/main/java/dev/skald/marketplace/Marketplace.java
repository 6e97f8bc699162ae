package dev.skald.marketplace;

import dev.skald.api.App;
import dev.skald.api.RemoteService;
import dev.skald.api.Service;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/**
 * The application. Its settings are {@code --app partners=URL}, {@code grace=P3D}, {@code
 * loyalty=URL} and {@code loyaltySecret=BASE64}.
 */
public final class Marketplace {
  private Marketplace() {}

  public static App app(URI partners, Duration grace, Loyalty loyalty) {
    return App.named("marketplace")
        .object("listing", new Listing("", 0, 0, 0))
        .object("wallet", new Wallet(0))
        .object("seller", new Seller(0))
        .object("ticket", new Ticket(""))
        .service(
            Service.of("bank", Bank.class, new Bank(partners)).withKeyLifetime(Duration.ofHours(3)))
        .service(
            Service.of("courier", Courier.class, new Courier(partners))
                .withKeyLifetime(Duration.ofHours(3)))
        .service(RemoteService.of("loyalty", Loyalty.class, loyalty))
        .saga(Reward.SAGA)
        .saga(Order.WITHOUT_REVIEW)
        .saga(Order.SAGA)
        .saga(Purchase.SAGA)
        .saga(Payment.SAGA)
        .saga(Payroll.SAGA)
        .saga(Payroll.PAYOUT)
        .saga(Fee.saga(grace))
        // An order whose id is BUYER:ANYTHING, and so its payment, lives beside that buyer's
        // wallet.
        .placeByPrefix("order")
        .placeByPrefix("payment")
        .index(Listing.SOLD_OUT)
        .index(Seller.OWED)
        .index(Ticket.OPEN)
        .index(Order.BY_BUYER)
        .index(Order.WAITING)
        .addToFeed("listing")
        .addToFeed("order");
  }

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            app(
                URI.create(config.app("partners")),
                Duration.parse(config.app("grace")),
                new Loyalty(URI.create(config.app("loyalty")), config.app("loyaltySecret"))));
  }
}
