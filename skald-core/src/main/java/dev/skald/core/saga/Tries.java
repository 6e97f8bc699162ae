package dev.skald.core.saga;

import static java.util.Objects.requireNonNull;

import dev.skald.api.StepOptions;
import dev.skald.core.context.TurnContext;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Format;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what follows the refusal of a step that has fallbacks or rounds. Each try is a new
 * branch, and so has a key of its own. The refused one is closed as that begins, so a step always
 * has one branch that is not. See journal/tries.md.
 */
record Tries(TurnContext context, Planner planner) {
  /** The work of the try with that number. */
  record Next(int number, Planner.Piece piece) {}

  /** Keeps a branch's refusal for {@link #advance}, if another try may follow it. */
  static boolean takeRefusal(Branch branch, String reason) {
    Try refused = branch.attempt;
    if (refused == null || refused.last()) {
      return false;
    }
    branch.settle(Branch.State.REFUSED);
    branch.attempt = refused.withRefusal(Failure.shorten(reason));
    return true;
  }

  /** The deadline begins anew now, so a late timer costs no saga its round. */
  void endDueRests(RunningSaga saga) {
    for (Branch branch : saga.branches) {
      if (branch.state() == Branch.State.RESTING && branch.time <= context.passed()) {
        branch.settle(Branch.State.RESTED);
        saga.restartDeadline(context.now());
      }
    }
  }

  static boolean canAdvance(Branch branch) {
    return branch.state() == Branch.State.REFUSED || branch.state() == Branch.State.RESTED;
  }

  /**
   * Closes a refused branch, and gives the work to launch in its place. Null if it must rest first.
   *
   * @throws Failure with the refusal, if no later try is wanted
   */
  @Nullable Next advance(RunningSaga saga, SagaModel model, Branch branch) throws Failure {
    Try refused = requireNonNull(branch.attempt);
    boolean rested = branch.state() == Branch.State.RESTED;
    // Format 6 stores no choice, so the same refusal has it made again.
    int number = refused.next() != 0 ? refused.next() : choose(saga, model, branch, refused);
    StepOptions.Try<Object> next = model.laterTry(branch.step, number);
    if (!rested && !next.rest().isZero()) {
      branch.become(Branch.State.RESTING);
      if (context.rows.writes(Format.V7)) {
        branch.attempt = refused.restingFor(number);
      }
      saga.phaseAt = context.now();
      branch.time = saga.phaseAt + next.rest().toMillis();
      return null;
    }
    Planner.Piece piece = planner.pieceOf(saga, model, branch.step, next, refused.refusal());
    close(branch);
    return new Next(number, piece);
  }

  static void close(Branch refused) {
    refused.settle(Branch.State.CLOSED);
    refused.attempt = requireNonNull(refused.attempt).withRefusal("");
  }

  private int choose(RunningSaga saga, SagaModel model, Branch branch, Try refused) throws Failure {
    List<StepOptions.Try<Object>> tries = model.step(branch.step).options().laterTries();
    String name =
        refused.number() == 0
            ? model.step(branch.step).name()
            : model.laterTry(branch.step, refused.number()).name();
    for (int number = refused.number() + 1; number <= tries.size(); number++) {
      StepOptions.Try<Object> next = model.laterTry(branch.step, number);
      // A fallback that is left out takes its rounds with it.
      if ((next.round() == 1 || next.name().equals(name))
          && planner.wants(saga, model, next, refused.refusal())) {
        return number;
      }
    }
    throw new Failure(ResultCode.REFUSED, refused.refusal());
  }

  /** Adds to a saga's status why it rests, and until when. */
  static void describe(RunningSaga saga, JsonObject status) {
    for (Branch branch : saga.branches) {
      if (branch.state() == Branch.State.RESTING) {
        status.text("refusal", requireNonNull(branch.attempt).refusal());
        status.number("nextRoundAt", branch.time);
        return;
      }
    }
  }
}
