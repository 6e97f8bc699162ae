package dev.skald.simulation.lab;

import dev.skald.api.Plan;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import java.time.Duration;
import java.util.List;

/**
 * The input of a tree of sagas: a first step, then its stops as children, then a last step, which
 * is given the sum of their results. Each stop has a {@link Trip} as a child of its own.
 */
public record Tour(Trip.Leg first, List<Stop> stops, Trip.Leg last) {
  public static final Duration DEADLINE = Duration.ofSeconds(4);

  /** It has no point of no return. Its result is that of a direct trip, or else 0. */
  public static final Saga<Stop, Integer> STOP = Saga.of("stop", Stop.class, Tour::planStop);

  public static final Saga<Tour, Integer> SAGA = Saga.of("tour", Tour.class, Tour::plan);

  /** Its trip waits for a signal if it must be {@code approved}. */
  public record Stop(String name, Trip trip, boolean approved) {
    public Saga<Trip, Integer> plan() {
      return approved ? Trip.APPROVED : Trip.DIRECT;
    }

    /** The id of its trip, in the tour that has that id. */
    public String tripId(String tour) {
      return STOP.childId(SAGA.childId(tour, "stops", name), plan().name());
    }
  }

  private static Result<Integer> planStop(Plan<Stop> plan) {
    Result<List<Integer>> direct = tripIfWanted(plan, Trip.DIRECT);
    tripIfWanted(plan.alongside(), Trip.APPROVED);
    return direct.map(Tour::sum);
  }

  private static Result<List<Integer>> tripIfWanted(Plan<Stop> plan, Saga<Trip, Integer> trip) {
    return plan.children(
        trip.name(),
        trip,
        (stop, done) -> stop.plan().equals(trip) ? List.of(stop.trip) : List.of(),
        only -> "",
        Integer.class);
  }

  private static Result<Integer> plan(Plan<Tour> plan) {
    plan.deadline(DEADLINE);
    plan.step("first", (tour, done) -> tour.first.hold(done, "first", 0));
    Result<Integer> sum =
        plan.children("stops", STOP, (tour, done) -> tour.stops, Stop::name, Integer.class)
            .map(Tour::sum);
    plan.step("last", (tour, done) -> tour.last.hold(done, "last", done.get(sum)));
    plan.pointOfNoReturn();
    return plan.step(
        "seal", (tour, done) -> Trip.Leg.to(tour.last.account()).hold(done, "seal", 0));
  }

  private static int sum(List<Integer> numbers) {
    return numbers.stream().mapToInt(number -> number).sum();
  }
}
