package dev.skald.simulation.load;

import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Account;
import dev.skald.simulation.lab.Desk;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Post;
import dev.skald.simulation.lab.Trip;
import dev.skald.testkit.cluster.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The lab's sagas, started by clients and by handlers, and actions with callbacks. */
public final class TripLoad implements Load {
  /** The value of every signal. */
  private static final int APPROVAL = -7;

  private record Booking(SagaWatch saga, Trip trip, boolean approved, @Nullable String desk) {}

  private record Mailing(Post.Letter letter, String desk) {}

  private final Client client;
  private final Dice dice;
  private final Timeline time;
  private final Provider provider;
  private final Post post;
  private final List<String> accounts;
  private final List<String> desks;
  private final List<Booking> bookings = new ArrayList<>();
  private final List<Mailing> mailings = new ArrayList<>();

  public TripLoad(Client client, Dice dice, Timeline time, Provider provider, Post post) {
    this.client = client;
    this.dice = dice;
    this.time = time;
    this.provider = provider;
    this.post = post;
    accounts = dice.keys("a", 6);
    desks = dice.keys("d", 2);
  }

  @Override
  public void act() {
    if (dice.chance(0.25)) {
      mail();
    } else {
      book();
    }
  }

  private void mail() {
    String reference = client.newName("letter");
    Flaw failures = Flaw.throwing(reference, dice.chance(0.3) ? dice.between(1, 3) : 0);
    Mailing mailing =
        new Mailing(new Post.Letter(reference, dice.chance(0.2), failures), dice.pick(desks));
    mailings.add(mailing);
    client.persist(client.call("desk", mailing.desk, new Desk.Mail(mailing.letter, dice.flaw())));
  }

  private void book() {
    Trip trip =
        new Trip(
            leg(0.03),
            Stream.generate(() -> leg(0.05)).limit(dice.between(0, 3)).toList(),
            dice.pick(List.of("", "", "", "ok", "ok", "ok", "ok", "declined")),
            leg(0.2),
            leg(0));
    boolean approved = dice.chance(0.25);
    String desk = !approved && dice.chance(0.35) ? dice.pick(desks) : null;
    String type = (approved ? Trip.APPROVED : Trip.DIRECT).name();
    // A step may also be refused because another's handler has hung on its account.
    boolean mayRefuse =
        doomed(trip) || dice.hangs() || legs(trip).anyMatch(leg -> leg.flaw().times() > 0);
    Duration deadline = approved ? Trip.SIGNAL_TIMEOUT : Trip.DEADLINE;
    SagaWatch saga =
        new SagaWatch(client, dice, time, type, client.newName("trip"), deadline, mayRefuse);
    bookings.add(new Booking(saga, trip, approved, desk));
    if (desk != null) {
      saga.expect();
      client.persist(client.call("desk", desk, new Desk.Book(saga.id(), trip, dice.flaw())));
    } else {
      saga.start(trip);
    }
    for (int signals = approved ? dice.between(0, 3) : 0; signals > 0; signals--) {
      Request signal = Request.signal(type, saga.id(), Trip.SIGNAL, Json.write(APPROVAL));
      client.later(dice.between(0, dice.chance(0.5) ? 30 : 2500), () -> saga.send(signal));
    }
  }

  private Trip.Leg leg(double refusalChance) {
    return new Trip.Leg(dice.pick(accounts), dice.chance(refusalChance), dice.flaw(), dice.flaw());
  }

  private static Stream<Trip.Leg> legs(Trip trip) {
    return Stream.concat(Stream.of(trip.first(), trip.last()), trip.spread().stream());
  }

  private static boolean doomed(Trip trip) {
    return trip.card().equals("declined") || legs(trip).anyMatch(Trip.Leg::refuse);
  }

  @Override
  public void catchUp() {
    SagaWatch.catchUp(client, bookings.stream().map(Booking::saga).toList());
  }

  @Override
  public void audit() {
    List<String> listed =
        client.stalled().stream()
            .filter(row -> row.path("reason").asString().startsWith("signal "))
            .map(row -> row.path("key").asString())
            .toList();
    Map<String, List<Account.Line>> lines = new HashMap<>();
    for (String account : accounts) {
      for (Account.Line line : linesOf(client, account)) {
        lines.computeIfAbsent(line.saga(), unused -> new ArrayList<>()).add(line);
      }
    }
    List<String> outcomes = new ArrayList<>();
    for (Booking booking : bookings) {
      SagaWatch saga = booking.saga;
      saga.audit();
      if (booking.approved) {
        saga.auditSignal();
        Invariant.NOTHING_LEFT_BEHIND.require(
            !(saga.completed() && listed.contains(saga.id())),
            () -> saga + " has used its signal, but is listed");
      }
      saga.auditCharges(provider, booking.trip.card().isEmpty() ? 0 : 1);
      Invariant.SAGAS_ARE_ATOMIC.require(
          !(saga.completed() && doomed(booking.trip)), () -> saga + " completed");
      new TripEffects(saga, lines.getOrDefault(saga.id(), List.of()), provider.charges(saga.id()))
          .audit(booking.trip, booking.approved ? APPROVAL : null);
      Invariant.SAGAS_ARE_ATOMIC.requireEqual(
          "The count of letters of " + saga, post.letters(saga.id()), saga.completed() ? 1 : 0);
      if (booking.desk != null) {
        Invariant.ACKNOWLEDGED_IS_DURABLE.require(saga.exists(), () -> saga + " never started");
        outcomes.add(
            booking.desk + " " + saga.id() + (saga.completed() ? "=" + saga.result() : " refused"));
      }
    }
    for (Mailing mailing : mailings) {
      String reference = mailing.letter.reference();
      Invariant.STEPS_APPLY_ONCE.requireEqual(
          "The count of " + reference, post.letters(reference), 1);
      outcomes.add(
          mailing.desk
              + " "
              + reference
              + (mailing.letter.refuse() ? " refused" : "=" + reference));
    }
    List<String> heard = new ArrayList<>();
    for (String desk : desks) {
      client
          .state("desk", desk, Desk.class)
          .outcomes()
          .forEach(outcome -> heard.add(desk + " " + outcome));
    }
    Collections.sort(heard);
    Collections.sort(outcomes);
    Invariant.STEPS_APPLY_ONCE.requireEqual("What the callbacks heard", heard, outcomes);
  }

  /** Every step and undo that has taken effect on an account. */
  public static List<Account.Line> linesOf(Client client, String account) {
    List<Account.Line> lines = new ArrayList<>();
    while (true) {
      JsonNode answer =
          client.askOk(Client.call("account", account, new Account.Audit(lines.size()), ""));
      Account.Statement page = Json.mapper().treeToValue(answer, Account.Statement.class);
      lines.addAll(page.lines());
      if (page.lines().isEmpty() || lines.size() >= page.count()) {
        Invariant.REFUSALS_HAVE_NO_EFFECT.requireEqual(
            "The count of lines of account/" + account, lines.size(), page.count());
        return lines;
      }
    }
  }
}
