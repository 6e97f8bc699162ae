package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Outcome;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.state.Table;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Delay;
import dev.skald.testkit.cluster.Layout;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Parking an event changes neither its order nor the outcome of other work. */
class ParkedEventsTest {
  public record Show(int seats, List<String> seated) {
    @Exposed
    public record Ask(int times) implements Event<Show> {
      @Override
      public Show apply(Show show, Turn<Show> turn) {
        for (int i = 0; i < times; i++) {
          turn.send(new Seat(turn.key()), "gala");
        }
        return show;
      }
    }

    @Exposed
    public record Invite(String who) implements Event<Show> {
      @Override
      public Show apply(Show show, Turn<Show> turn) {
        turn.send(new Seat(who), "gala");
        return show;
      }
    }

    public record Seat(String who) implements Event<Show> {
      @Override
      public Show apply(Show show, Turn<Show> turn) throws Refusal {
        if (who.startsWith("slow")) {
          Delay.thisTurn(50_000);
        }
        if (show.seated.size() == show.seats) {
          throw new Refusal("full");
        } else if (who.equals("thrower") && show.seated.size() < 2) {
          throw new IllegalStateException("too early");
        }
        return new Show(show.seats, Stream.concat(show.seated.stream(), Stream.of(who)).toList());
      }
    }

    @Exposed
    public record Queue(String who) implements Event<Show> {
      @Override
      public Show apply(Show show, Turn<Show> turn) {
        turn.send(new Stand(who), "gala");
        return show;
      }
    }

    public record Stand(String who) implements Event<Show> {
      @Override
      public Show apply(Show show, Turn<Show> turn) throws Refusal {
        return new Seat(who).apply(show, turn);
      }
    }

    @Exposed
    public record Approve() implements Event<Show> {
      @Override
      public Show apply(Show show, Turn<Show> turn) {
        turn.signal(REBUILD, "r", "go", true, new Approved());
        return show;
      }
    }

    public record Approved() implements Callback<Show, Void> {
      @Override
      public Show apply(Show show, Outcome<Void> outcome, Turn<Show> turn) {
        return show;
      }
    }

    public record Add(int seats) implements Step<Show> {
      @Override
      public Show apply(Show show, Turn<Show> turn) {
        return new Show(show.seats + seats, show.seated);
      }

      @Override
      public Show undo(Show show, Turn<Show> turn) {
        return new Show(show.seats - seats, show.seated);
      }
    }
  }

  private static final Saga<Integer, Void> ENLARGE =
      Saga.of(
          "enlarge",
          Integer.class,
          plan -> plan.step("add", (seats, done) -> new Show.Add(seats).to("gala")));

  private static final Saga<Integer, Void> REBUILD =
      Saga.of(
          "rebuild",
          Integer.class,
          plan -> {
            plan.awaitSignal("go", Boolean.class, Duration.ofMinutes(1));
            plan.awaitSignalOrContinue("hurry", Boolean.class, Duration.ofSeconds(1));
            return plan.step("add", (seats, done) -> new Show.Add(seats).to("gala"));
          });

  private final Cluster cluster =
      new Cluster(
          App.named("theatre").object("show", new Show(0, List.of())).saga(ENLARGE).saga(REBUILD),
          new Layout(1, 1, 1, Settings.DEFAULT),
          1,
          null);

  @BeforeEach
  void start() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
  }

  @Test
  void aStepIsAppliedHoweverManyEventsItsObjectHasParked() {
    seating(Request.Pause.Verb.PAUSE);
    askForSeats("ada", 6000);
    askForSeats("ada", 6000);
    cluster.time().runFor(5000);

    assertThat(addSeats("a")).isEqualTo("completed");
  }

  @Test
  void retriedEventsKeepTheirOrderThoughTheyAreParkedAndRefusedAgain() {
    List<String> guests = List.of("zoe", "max", "uma", "eve", "bob", "ada");
    guests.forEach(guest -> askForSeats(guest, 1));

    for (String round : List.of("a", "b")) {
      addSeats(round);
      seating(Request.Pause.Verb.PAUSE);
      ask(Request.retry("show", "gala"));
      ask(Request.retry("show", "gala"));
      seating(Request.Pause.Verb.RESUME);
      cluster.time().runFor(10_000);
    }

    assertThat(seated()).isEqualTo(guests.subList(0, 4));
  }

  @Test
  void sendersWithSeveralRetriedEventsDoNotTakeTurns() {
    List<String> guests = List.of("zoe", "zoe", "max", "zoe", "ada", "max");
    guests.forEach(guest -> askForSeats(guest, 1));
    List.of("a", "b", "c").forEach(this::addSeats);
    seating(Request.Pause.Verb.PAUSE);
    ask(Request.retry("show", "gala"));
    cluster.time().runFor(3000);
    assertThat(stalled()).contains("is paused");
    cluster.node(0).crash();
    cluster.node(0).start();
    start();

    seating(Request.Pause.Verb.RESUME);
    cluster.time().runFor(20_000);

    assertThat(seated()).isEqualTo(guests);
    assertThat(stalled()).doesNotContain("gala");
    assertNothingIsParked();
  }

  @Test
  void aRetriedEventThatThrowsHoldsUpOnlyItsSender() {
    List.of("thrower", "a").forEach(this::invite);
    List.of("zoe", "max").forEach(guest -> askForSeats(guest, 1));
    List.of("a", "b", "c").forEach(this::addSeats);
    seating(Request.Pause.Verb.PAUSE);
    ask(Request.retry("show", "gala"));
    invite("b");

    seating(Request.Pause.Verb.RESUME);
    cluster.time().runFor(30_000);

    assertThat(seated()).containsExactly("zoe", "max", "thrower", "a", "b");
    assertThat(stalled()).doesNotContain("gala");
    assertNothingIsParked();
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob", "slow bob"})
  void aRetriedEventThatIsPausedHoldsUpOnlyItsSender(String bob) {
    queue("bob", bob + 1);
    askForSeats("zoe", 1);
    queue("zoe", "zoe's friend");
    queue("bob", bob + 2);
    askForSeats("ada", 1);
    List.of("a", "b", "c", "d").forEach(this::addSeats);
    seating(Request.Pause.Verb.PAUSE);
    ask(Request.retry("show", "gala"));
    queue("bob", bob + 3);
    queue("ada", "ada's friend");
    assertThat(seated()).containsExactly(bob + 1, bob + 2, bob + 3);
    assertThat(stalled()).contains("is paused");
    cluster.node(0).crash();
    cluster.node(0).start();
    start();
    ask(Request.retry("show", "gala"));

    seating(Request.Pause.Verb.RESUME);
    cluster.time().runFor(20_000);

    assertThat(seated().subList(3, 7))
        .containsExactly("zoe", "zoe's friend", "ada", "ada's friend");
    assertThat(stalled()).doesNotContain("gala");
    assertNothingIsParked();
  }

  @Test
  void norDoesOneThatIsBehindAPausedEventOfItsSender() {
    queue("zoe", "zoe's friend");
    queue("bob", "bob");
    List.of("a", "b").forEach(this::addSeats);
    seating(Request.Pause.Verb.PAUSE);
    askForSeats("zoe", 1);
    ask(Request.retry("show", "gala"));
    cluster.time().runFor(2000);
    assertThat(seated()).containsExactly("bob");

    seating(Request.Pause.Verb.RESUME);
    cluster.time().runFor(30_000);

    assertThat(seated()).containsExactly("bob", "zoe", "zoe's friend");
    assertNothingIsParked();
  }

  private void queue(String sender, String who) {
    ask(Request.invoke("show", sender, "queue", Json.write(new Show.Queue(who)), ""));
    cluster.time().runFor(2000);
  }

  @Test
  void aSlowHandlerTakesRetriedEventsInTheOrderOfRefusal() {
    List<String> guests = IntStream.range(0, 40).mapToObj(i -> "slow" + (7 - i * i % 7)).toList();
    guests.forEach(guest -> askForSeats(guest, 1));
    IntStream.range(0, 20).forEach(i -> addSeats("s" + i));

    ask(Request.retry("show", "gala"));
    cluster.time().runFor(20_000);

    assertThat(seated()).isEqualTo(guests);
    assertNothingIsParked();
  }

  @Test
  void aParkedCallbackHoldsUpNoStepOfItsSaga() {
    cluster.ask(cluster.node(0), Request.start("rebuild", "r", Json.write(2), 0));
    ask(new Request.Pause(0, Request.Pause.Verb.PAUSE, "show", "approved"));
    ask(Request.invoke("show", "gala", "approve", Json.write(new Show.Approve()), ""));
    cluster.time().runFor(300_000);

    assertThat(ask(Request.inspect("rebuild", "r")).path("status").asString())
        .isEqualTo("completed");
    assertThat(stalled()).contains("approved");
  }

  private String stalled() {
    return ask(new Request.ListStalled(0, "", 100)).toString();
  }

  private void assertNothingIsParked() {
    cluster.time().runFor(120_000);
    assertThat(cluster.node(0).disk().rows(0).keySet())
        .noneMatch(key -> key[0] == Table.PARKED_QUEUE.id() || key[0] == Table.PARKED_EVENT.id());
  }

  @Test
  void aSendersLaterEventsWaitBehindItsRetriedOnes() {
    List<String> guests = List.of("a", "b", "c", "d", "e", "f");
    guests.subList(0, 3).forEach(this::invite);
    List.of("a", "b", "c").forEach(this::addSeats);
    seating(Request.Pause.Verb.PAUSE);
    ask(Request.retry("show", "gala"));
    guests.subList(3, 6).forEach(this::invite);

    seating(Request.Pause.Verb.RESUME);
    cluster.ask(cluster.node(0), Request.retry("show", "gala"));
    cluster.time().runFor(20_000);

    assertThat(seated()).isEqualTo(guests);
  }

  private void invite(String who) {
    ask(Request.invoke("show", "host", "invite", Json.write(new Show.Invite(who)), ""));
    cluster.time().runFor(2000);
  }

  private List<String> seated() {
    JsonNode seated = ask(Request.read("show", "gala")).at("/state/seated");
    return seated.valueStream().map(JsonNode::asString).toList();
  }

  private void seating(Request.Pause.Verb verb) {
    ask(new Request.Pause(0, verb, "show", "seat"));
  }

  private void askForSeats(String who, int times) {
    ask(Request.invoke("show", who, "ask", Json.write(new Show.Ask(times)), ""));
    cluster.time().runFor(2000);
  }

  private String addSeats(String id) {
    return ask(Request.start("enlarge", id, Json.write(2), 5000)).path("status").asString();
  }

  private JsonNode ask(Request request) {
    var response = cluster.ask(cluster.node(0), request);
    assertThat(response.status()).isEqualTo(200);
    return Json.tree(response.body());
  }
}
