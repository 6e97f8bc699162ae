package dev.skald.simulation.lab;

import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import java.time.Duration;
import java.util.Optional;

/**
 * The input of a saga that may wait for people: for an approval, without which it is undone, and
 * for an answer, without which it goes on. Its last step is a command with no undo.
 */
public record Challenge(String account, String gate, boolean needsApproval, boolean asks) {
  public static final Duration DEADLINE = Duration.ofSeconds(3);
  public static final Duration WAIT = Duration.ofSeconds(1);
  public static final String APPROVAL = "approval";
  public static final String ANSWER = "answer";

  /** Gives the answer, or 0 if there was none. */
  public static final Saga<Challenge, Integer> SAGA =
      Saga.of("challenge", Challenge.class, Challenge::plan);

  private static Result<Integer> plan(Plan<Challenge> plan) {
    plan.deadline(DEADLINE);
    Result<Integer> first =
        plan.step(
            "first",
            (it, done) ->
                new Account.Hold(done.id(), "first", 0, Trip.Leg.to(it.account)).to(it.account));
    plan.publish("first", first);
    plan.publish(
        "shownAt", first.map(held -> Lab.time().micros())); // It must be worked out only once.
    plan.awaitSignalIf(APPROVAL, (it, done) -> it.needsApproval, Integer.class, WAIT);
    Result<Optional<Integer>> answer =
        plan.awaitSignalOrContinue(ANSWER, (it, done) -> it.asks, Integer.class, WAIT);
    plan.pointOfNoReturn();
    return plan.finish(
        "pass", (it, done) -> new Gate.Pass(done.id(), done.get(answer).orElse(0)).to(it.gate));
  }
}
