package dev.skald.simulation.load;

import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Account;
import dev.skald.simulation.lab.Post;
import dev.skald.simulation.lab.Tour;
import dev.skald.simulation.lab.Trip;
import dev.skald.testkit.cluster.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Trees of sagas, three deep, each of which must take effect as one. */
public final class TourLoad implements Load {
  private static final int APPROVAL = -9;

  /** More stops than are at work at once. */
  private static final int WIDE = 270;

  /** The order in which a tree's effects must come. */
  private enum Phase {
    FIRST,
    TRIPS,
    LAST,
    TRIPS_SEALS,
    SEAL,
    UNDO_LAST,
    UNDO_TRIPS,
    UNDO_FIRST
  }

  private record Booking(SagaWatch root, Tour tour, List<SagaWatch> trips) {}

  private final Client client;
  private final Dice dice;
  private final Timeline time;
  private final Provider provider;
  private final Post post;
  private final List<String> accounts;
  private final List<Booking> bookings = new ArrayList<>();

  public TourLoad(Client client, Dice dice, Timeline time, Provider provider, Post post) {
    this.client = client;
    this.dice = dice;
    this.time = time;
    this.provider = provider;
    this.post = post;
    accounts = dice.keys("t", 6);
  }

  @Override
  public void act() {
    boolean wide = bookings.size() == 3 && dice.chance(0.1);
    List<Tour.Stop> stops =
        IntStream.range(0, wide ? WIDE : dice.between(0, 3))
            .mapToObj(i -> wide && i < WIDE - 1 ? plainStop("s" + i) : stop("s" + i))
            .toList();
    Tour tour = new Tour(leg(0.03), stops, leg(0.2));
    boolean mayRefuse =
        dice.hangs()
            || legs(tour).anyMatch(leg -> leg.refuse() || leg.flaw().times() > 0)
            || stops.stream().anyMatch(s -> s.approved() || s.trip().card().equals("declined"));
    SagaWatch root = watch(Tour.SAGA.name(), client.newName("tour"), Tour.DEADLINE, mayRefuse);
    bookings.add(new Booking(root, tour, stops.stream().map(stop -> follow(root, stop)).toList()));
    root.start(tour);
  }

  private SagaWatch follow(SagaWatch root, Tour.Stop stop) {
    String type = stop.plan().name();
    SagaWatch trip = watch(type, stop.tripId(root.id()), Duration.ZERO, true);
    trip.expectAsChild();
    for (int signals = stop.approved() ? dice.between(1, 4) : 0; signals > 0; signals--) {
      Request signal = Request.signal(type, trip.id(), Trip.SIGNAL, Json.write(APPROVAL));
      client.later(dice.between(0, dice.chance(0.5) ? 200 : 2500), () -> trip.send(signal));
    }
    return trip;
  }

  private SagaWatch watch(String type, String id, Duration deadline, boolean mayRefuse) {
    return new SagaWatch(client, dice, time, type, id, deadline, mayRefuse);
  }

  private Tour.Stop stop(String name) {
    String card = dice.chance(0.05) ? "declined" : dice.pick(List.of("", "ok"));
    Trip trip = new Trip(leg(0.02), List.of(), card, leg(0.05), leg(0));
    return new Tour.Stop(name, trip, dice.chance(0.15));
  }

  private Tour.Stop plainStop(String name) {
    Trip.Leg leg = Trip.Leg.to(dice.pick(accounts));
    return new Tour.Stop(name, new Trip(leg, List.of(), "", leg, leg), false);
  }

  private Trip.Leg leg(double refusalChance) {
    return new Trip.Leg(dice.pick(accounts), dice.chance(refusalChance), dice.flaw(), dice.flaw());
  }

  private static Stream<Trip.Leg> legs(Tour tour) {
    return Stream.concat(
        Stream.of(tour.first(), tour.last()),
        tour.stops().stream().flatMap(stop -> Stream.of(stop.trip().first(), stop.trip().last())));
  }

  @Override
  public void catchUp() {
    SagaWatch.catchUp(client, bookings.stream().map(Booking::root).toList());
    SagaWatch.catchUp(client, bookings.stream().flatMap(each -> each.trips.stream()).toList());
  }

  @Override
  public void audit() {
    Map<String, List<Account.Line>> lines =
        accounts.stream()
            .flatMap(account -> TripLoad.linesOf(client, account).stream())
            .collect(Collectors.groupingBy(Account.Line::saga));
    bookings.forEach(booking -> audit(booking, lines));
  }

  private void audit(Booking booking, Map<String, List<Account.Line>> lines) {
    SagaWatch root = booking.root;
    root.audit();
    Map<Phase, LongSummaryStatistics> times = new TreeMap<>();
    int sum = 0;
    for (int i = 0; i < booking.trips.size(); i++) {
      SagaWatch trip = booking.trips.get(i);
      Tour.Stop stop = booking.tour.stops().get(i);
      List<Account.Line> its = lines.getOrDefault(trip.id(), List.of());
      auditTrip(root, trip, stop, its);
      sum += trip.completed() && !stop.approved() ? trip.result().asInt() : 0;
      for (Account.Line line : its) {
        Phase forward = line.step().equals("seal") ? Phase.TRIPS_SEALS : Phase.TRIPS;
        note(times, line.undo() ? Phase.UNDO_TRIPS : forward, line.micros());
      }
      provider.charges(trip.id()).stream()
          .filter(charge -> !charge.stands())
          .forEach(charge -> note(times, Phase.UNDO_TRIPS, charge.refundedMicros()));
    }
    int standing = 0;
    for (Account.Line line : lines.getOrDefault(root.id(), List.of())) {
      note(times, phaseOf(line), line.micros());
      standing += line.undo() ? -1 : 1;
      if (root.completed() && line.step().equals("last")) {
        Invariant.SAGAS_ARE_ATOMIC.requireEqual("The sum in " + root, line.given(), sum);
      }
    }
    Invariant.SAGAS_ARE_ATOMIC.requireEqual(
        "The steps that stand in " + root, standing, root.completed() ? 3 : 0);
    if (!times.containsKey(Phase.LAST) && times.containsKey(Phase.UNDO_TRIPS)) {
      // One trip may undo itself while its siblings still go forward.
      LongSummaryStatistics undos = times.remove(Phase.UNDO_TRIPS);
      times.computeIfAbsent(Phase.TRIPS, any -> new LongSummaryStatistics()).combine(undos);
    }
    long next = root.endSeenMicros();
    for (LongSummaryStatistics phase : List.copyOf(times.values()).reversed()) {
      Invariant.SAGAS_ARE_ATOMIC.require(
          phase.getMax() <= next, () -> root + " ran out of order, or after its end: " + times);
      next = phase.getMin();
    }
  }

  private void auditTrip(SagaWatch root, SagaWatch trip, Tour.Stop stop, List<Account.Line> lines) {
    trip.audit();
    Invariant.SAGAS_ARE_ATOMIC.require(
        trip.completed() == root.completed(), () -> trip + " did not end as its root did");
    trip.auditCharges(provider, stop.trip().card().isEmpty() ? 0 : 1);
    new TripEffects(trip, lines, provider.charges(trip.id()))
        .audit(stop.trip(), stop.approved() ? APPROVAL : null);
    Invariant.SAGAS_ARE_ATOMIC.requireEqual(
        "The count of letters of " + trip, post.letters(trip.id()), trip.completed() ? 1 : 0);
  }

  private static Phase phaseOf(Account.Line ofRoot) {
    return switch (ofRoot.step()) {
      case "first" -> ofRoot.undo() ? Phase.UNDO_FIRST : Phase.FIRST;
      case "last" -> ofRoot.undo() ? Phase.UNDO_LAST : Phase.LAST;
      default -> Phase.SEAL;
    };
  }

  private static void note(Map<Phase, LongSummaryStatistics> times, Phase phase, long micros) {
    times.computeIfAbsent(phase, any -> new LongSummaryStatistics()).accept(micros);
  }
}
