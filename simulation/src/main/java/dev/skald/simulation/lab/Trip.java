package dev.skald.simulation.lab;

import dev.skald.api.Plan;
import dev.skald.api.Progress;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Work;
import dev.skald.tidewell.Payments;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The input of two sagas whose undos run in reverse order: first, then the spread and a charge in
 * parallel, then a signal in one of them, then last. Past the point of no return come a seal and a
 * letter.
 *
 * @param card empty for no charge
 */
public record Trip(Leg first, List<Leg> spread, String card, Leg last, Leg seal) {
  public static final Duration DEADLINE = Duration.ofSeconds(3);
  public static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(2);
  public static final String SIGNAL = "approval";

  /** Gives the first step's result. The last step is given it too. */
  public static final Saga<Trip, Integer> DIRECT =
      Saga.of("trip", Trip.class, p -> plan(p, false, "charge"));

  /** The last step is given the signal's value instead. */
  public static final Saga<Trip, Integer> APPROVED =
      Saga.of("approvedTrip", Trip.class, p -> plan(p, true, "charge"));

  /** A later version of {@link #APPROVED}, whose charge has another name. */
  public static final Saga<Trip, Integer> RENAMED =
      Saga.of(APPROVED.name(), 2, Trip.class, p -> plan(p, true, "pay"));

  /** Where one step goes, and how it behaves there. */
  public record Leg(String account, boolean refuse, Flaw flaw, Flaw undoFlaw) {
    public static Leg to(String account) {
      return new Leg(account, false, Flaw.NONE, Flaw.NONE);
    }

    Work<Integer> hold(Progress done, String step, int given) {
      return new Account.Hold(done.id(), step, given, this).to(account);
    }
  }

  private static Result<Integer> plan(Plan<Trip> plan, boolean needsApproval, String charge) {
    plan.deadline(DEADLINE);
    Result<Integer> first = plan.step("first", (trip, done) -> trip.first.hold(done, "first", 0));
    plan.all(
        "spread",
        (trip, done) ->
            IntStream.range(0, trip.spread.size())
                .mapToObj(i -> trip.spread.get(i).hold(done, "spread" + i, 0))
                .toList());
    plan.alongside()
        .stepIf(
            charge,
            (trip, done) -> !trip.card.isEmpty(),
            (trip, done) -> new Payments.Charge(done.id(), 1, trip.card));
    Result<Integer> given =
        needsApproval ? plan.awaitSignal(SIGNAL, Integer.class, SIGNAL_TIMEOUT) : first;
    plan.step("last", (trip, done) -> trip.last.hold(done, "last", done.get(given)));
    plan.pointOfNoReturn();
    plan.step("seal", (trip, done) -> trip.seal.hold(done, "seal", 0));
    plan.action("letter", (trip, done) -> new Post.Letter(done.id(), false, Flaw.NONE));
    return first;
  }
}
