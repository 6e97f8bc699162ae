package dev.skald.simulation.load;

import static java.util.Objects.requireNonNull;

import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Account;
import dev.skald.simulation.lab.Trip;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks what one trip did to the accounts: each effect once, with the right values, in order. */
final class TripEffects {
  /** A step of a stage, or its undo, at the simulation's own time. */
  private record Moment(int stage, boolean undo, long micros) {}

  private final SagaWatch saga;
  private final Map<String, Account.Line> steps = new TreeMap<>();
  private final Map<String, Account.Line> undos = new TreeMap<>();
  private final List<Moment> moments = new ArrayList<>();

  TripEffects(SagaWatch saga, List<Account.Line> lines, List<Provider.Charge> charges) {
    this.saga = saga;
    for (Account.Line line : lines) {
      Account.Line twin = (line.undo() ? undos : steps).put(line.step(), line);
      Invariant.STEPS_APPLY_ONCE.require(twin == null, () -> line + " repeats " + twin);
      Invariant.SAGAS_ARE_ATOMIC.require(
          saga.exists() && line.micros() <= saga.endSeenMicros(),
          () -> line + " is outside the life of " + saga);
      moments.add(new Moment(stageOf(line.step()), line.undo(), line.micros()));
    }
    for (Provider.Charge charge : charges) {
      moments.add(new Moment(1, false, charge.micros()));
      if (!charge.stands()) {
        moments.add(new Moment(1, true, charge.refundedMicros()));
      }
    }
  }

  private static int stageOf(String step) {
    return switch (step) {
      case "first" -> 0;
      case "last" -> 2;
      case "seal" -> 3;
      default -> 1;
    };
  }

  /** {@code signal} is what the last step must be given, or null for the first one's result. */
  void audit(Trip trip, @Nullable Integer signal) {
    if (saga.completed()) {
      require(steps.size() == 3 + trip.spread().size() && undos.isEmpty(), "completed in part");
      int first = requireNonNull(steps.get("first")).number();
      require(saga.result().asInt() == first, "has the result " + saga.result());
      require(
          requireNonNull(steps.get("last")).given() == (signal == null ? first : signal),
          "passed on a wrong result");
    } else {
      require(
          steps.keySet().equals(undos.keySet()) && !steps.containsKey("seal"), "is undone in part");
      undos.forEach(
          (step, undo) ->
              require(
                  undo.given() == requireNonNull(steps.get(step)).number(),
                  "gave an undo a wrong result"));
    }
    for (Moment early : moments) {
      for (Moment late : moments) {
        boolean mustPrecede =
            early.undo == late.undo
                && (early.undo ? early.stage > late.stage : early.stage < late.stage);
        require(!mustPrecede || early.micros <= late.micros, "ran out of order");
      }
    }
  }

  private void require(boolean holds, String otherwise) {
    Invariant.SAGAS_ARE_ATOMIC.require(
        holds, () -> saga + " " + otherwise + ": " + steps.values() + " " + undos.values());
  }
}
