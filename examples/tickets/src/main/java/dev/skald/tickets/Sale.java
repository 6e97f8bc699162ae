package dev.skald.tickets;

import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import java.time.Duration;

/** The purchase of one seat. */
public record Sale(String show, int seat, String customer, String card) {
  /** How long a seat is held for a customer who is at their bank's page. */
  public static final Duration CHALLENGE_TIME = Duration.ofMinutes(15);

  /**
   * The webhook's word that the challenge is over. It carries no verdict: the capture finds that
   * out from the provider, so a webhook that is lost or forged can't give away a ticket.
   */
  public record Challenged() {}

  public static final Saga<Sale, Void> SAGA =
      Saga.of(
          "sale",
          Sale.class,
          plan -> {
            var price = holdAndPay(plan);
            return plan.finish(
                "issue", (sale, done) -> new Customer.Issue(done.get(price)).to(sale.customer));
          });

  /** Adds the steps up to the point of no return, and gives the price that was paid. */
  public static Result<Long> holdAndPay(Plan<Sale> plan) {
    var price =
        plan.step("hold", (sale, done) -> new Show.Hold(sale.seat, done.id()).to(sale.show));
    var intent =
        plan.step(
            "authorize",
            (sale, done) -> new Payments.Authorize(done.id(), sale.card, done.get(price)));
    plan.publish("challengeUrl", intent.map(Payments.Intent::challengeUrl));
    plan.awaitSignalOrContinue(
        "challenged",
        (sale, done) -> done.get(intent).challengeUrl().isPresent(),
        Challenged.class,
        CHALLENGE_TIME);
    plan.step("capture", (sale, done) -> new Payments.Capture(done.get(intent).id()));
    plan.pointOfNoReturn();
    return price;
  }
}
