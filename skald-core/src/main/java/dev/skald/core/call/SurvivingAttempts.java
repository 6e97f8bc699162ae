package dev.skald.core.call;

import java.util.List;
import java.util.Queue;

/**
 * The calls in flight of a leader that has dropped its open batch because of a hung turn. The same
 * replica starts over in the same term, so it can still record their answers.
 */
public final class SurvivingAttempts {
  final List<InFlightCall> flights;

  // Other threads add to it, so the next leader takes it over as it is.
  final Queue<Calls.Task> tasks;

  SurvivingAttempts(List<InFlightCall> flights, Queue<Calls.Task> tasks) {
    this.flights = flights;
    this.tasks = tasks;
  }

  /** The term has ended before the replica could start over. */
  public void orphan() {
    flights.forEach(InFlightCall::orphan);
  }
}
