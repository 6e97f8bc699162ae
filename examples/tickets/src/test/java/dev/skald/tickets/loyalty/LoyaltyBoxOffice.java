package dev.skald.tickets.loyalty;

import dev.skald.api.App;
import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.node.Skald;
import dev.skald.tickets.Payments;
import dev.skald.tickets.Sale;
import dev.skald.tickets.Show;
import java.net.URI;
import java.time.Duration;

/** The box office's next build, in which each sale also awards a loyalty point. */
public final class LoyaltyBoxOffice {
  /** Stays in the build for the sales that began before the upgrade. */
  private static final Saga<Sale, Void> OLD_SALE =
      Saga.of("sale", Sale.class, LoyaltyBoxOffice::sell);

  public static final Saga<Sale, Void> SALE =
      Saga.of(
          "sale",
          2,
          Sale.class,
          plan -> {
            sell(plan);
            return plan.finish("award", (sale, done) -> new Customer.Award().to(sale.customer()));
          });

  private LoyaltyBoxOffice() {}

  private static Result<Void> sell(Plan<Sale> plan) {
    var price = Sale.holdAndPay(plan);
    return plan.finish(
        "issue", (sale, done) -> new Customer.Issue(done.get(price)).to(sale.customer()));
  }

  public static App app(URI provider) {
    return App.named("tickets")
        .object("show", new Show(0, 0, 0))
        .object("customer", new Customer(0, 0, 0))
        .service(
            Service.of("payments", Payments.class, new Payments(provider))
                .withKeyLifetime(Duration.ofHours(3)))
        .saga(OLD_SALE)
        .saga(SALE);
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app(URI.create(config.app("provider"))));
  }
}
