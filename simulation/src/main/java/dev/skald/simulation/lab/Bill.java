package dev.skald.simulation.lab;

import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.tidewell.Payments;
import java.time.Duration;
import java.util.Optional;

/**
 * The input of a saga with every option: a payment that falls back from an account to two cards and
 * a loan, a wait that takes only a positive number, and a final letter with three rounds and a
 * dispute. Its result is the version of its plan.
 */
public record Bill(
    Trip.Leg debit,
    String card,
    String spare,
    Trip.Leg loan,
    Trip.Leg fee,
    boolean waits,
    Trip.Leg last,
    boolean letterRefused) {
  public static final Duration LIMIT = Duration.ofMillis(900);
  public static final Duration REST = Duration.ofMillis(300);
  public static final int LETTER_ROUNDS = 3;
  public static final String SIGNAL = "paid";

  public static final Saga<Bill, Integer> FIRST = Saga.of("bill", 1, Bill.class, p -> plan(p, 1));
  public static final Saga<Bill, Integer> SECOND = Saga.of("bill", 2, Bill.class, p -> plan(p, 2));

  /** What the provider is told that a try's charge is for. */
  public static String reference(String id, String tried) {
    return id + "-" + tried;
  }

  private Trip.Leg sound() {
    return Trip.Leg.to(last.account());
  }

  private static Result<Integer> plan(Plan<Bill> plan, int version) {
    plan.deadline(Duration.ofSeconds(3));
    plan.step("debit", (bill, done) -> bill.debit.hold(done, "debit", 0))
        .within(LIMIT)
        .onRefused(
            "card",
            (bill, done, reason) -> new Payments.Charge(reference(done.id(), "card"), 1, bill.card))
        .onRefused(
            "spare",
            (bill, done, reason) ->
                new Payments.Charge(reference(done.id(), "spare"), 1, bill.spare))
        .orElse("loan", (bill, done) -> bill.loan.hold(done, "loan", 0));
    plan.alongside()
        .step("fee", (bill, done) -> bill.fee.hold(done, "fee", 0))
        .retryRefusalsIf(reason -> false, REST)
        .retryRefusals(REST)
        .orElse("waiver", (bill, done) -> Trip.Leg.to(bill.fee.account()).hold(done, "waiver", 0));
    Result<Optional<Integer>> paid =
        plan.awaitSignalIf(SIGNAL, (bill, done) -> bill.waits, Integer.class, Duration.ofSeconds(2))
            .matching((bill, amount) -> amount > 0);
    plan.step("last", (bill, done) -> bill.last.hold(done, "last", done.get(paid).orElse(0)))
        .within(LIMIT);
    plan.pointOfNoReturn();
    return plan.action(
            "letter", (bill, done) -> new Post.Letter(done.id(), bill.letterRefused, Flaw.NONE))
        .retryRefusals(REST, REST)
        .onRefused("dispute", (bill, done, reason) -> bill.sound().hold(done, "dispute", 0))
        .map(letter -> version);
  }
}
