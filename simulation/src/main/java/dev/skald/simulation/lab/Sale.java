package dev.skald.simulation.lab;

import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import java.time.Duration;

/**
 * The input of a saga that waits for a webhook's payment, and gives that payment's id.
 *
 * @param packs whether another step comes between the wait and the step whose undo refunds
 * @param refused whether that step refuses
 * @param doomed whether the saga is undone after it
 */
public record Sale(String purse, boolean packs, boolean refused, boolean doomed) {
  public static final Duration WAIT = Duration.ofSeconds(1);
  public static final String PAID = "paid";

  public static final Saga<Sale, String> SAGA = Saga.of("sale", Sale.class, Sale::plan);

  private static Result<String> plan(Plan<Sale> plan) {
    plan.deadline(Duration.ofSeconds(3));
    var paid = plan.awaitSignal(PAID, String.class, WAIT);
    plan.stepIf("pack", (it, done) -> it.packs, (it, done) -> new Purse.Pack().to(it.purse));
    paid.refundedBy(
        plan.step("keep", (it, done) -> new Purse.Keep(done.get(paid), it.refused).to(it.purse)));
    plan.require("sound", (it, done) -> !it.doomed, "asked to be undone");
    return paid;
  }
}
