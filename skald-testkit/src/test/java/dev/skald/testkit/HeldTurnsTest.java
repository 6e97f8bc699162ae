package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Format;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Work that awaits a schedule which is falling due keeps its promises while the cluster changes.
 */
class HeldTurnsTest {
  private static final long SEED = 1;
  private static final int ROUNDS = 60;
  private static final List<String> KEYS = List.of("ann", "bob", "cy", "dee");

  /**
   * Every turn sets a flush for its own time, and so the next is held.
   *
   * @param last by sender, the number of its latest message
   * @param visits by saga, what has been done for it
   */
  record Room(
      Map<String, Integer> last, Map<String, String> visits, List<String> faults, long due) {
    static final Room EMPTY = new Room(Map.of(), Map.of(), List.of(), 0);

    Room renewed(Turn<Room> turn) {
      turn.schedule("flush", turn.now(), new Flush());
      Room room = faultIf(due != 0, "a flush was dropped");
      return new Room(last, visits, room.faults, turn.now().toEpochMilli());
    }

    Room faultIf(boolean wrong, String fault) {
      List<String> more = new ArrayList<>(faults);
      more.add(fault);
      return wrong ? new Room(last, visits, more, due) : this;
    }

    Room visited(String saga, String mark) {
      Map<String, String> next = new TreeMap<>(visits);
      next.merge(saga, mark, String::concat);
      return new Room(last, next, faults, due);
    }

    record Flush() implements Event<Room> {
      @Override
      public Room apply(Room room, Turn<Room> turn) {
        Room checked = room.faultIf(turn.dueAt().toEpochMilli() != room.due, "a stray flush");
        return new Room(room.last, room.visits, checked.faults, 0);
      }
    }

    /** Only every other one renews, so the rest could overtake. */
    @Exposed
    record Note(String sender, int number) implements Event<Room> {
      @Override
      public Room apply(Room room, Turn<Room> turn) {
        Map<String, Integer> last = new TreeMap<>(room.last);
        int before = last.getOrDefault(sender, 0);
        last.put(sender, number);
        Room next =
            new Room(last, room.visits, room.faults, room.due)
                .faultIf(number != before + 1, this + " came after " + before);
        return number % 2 == 1 ? next.renewed(turn) : next;
      }
    }

    @Exposed
    record Relay(String to) implements Event<Room> {
      @Override
      public Room apply(Room room, Turn<Room> turn) {
        int sent = room.last.getOrDefault("sent", 0);
        turn.send(new Note("relay", sent + 1), to);
        turn.send(new Note("relay", sent + 2), to);
        return new Room(Map.of("sent", sent + 2), Map.of(), List.of(), 0);
      }
    }

    record Visit(String saga) implements Step<Room> {
      @Override
      public Room apply(Room room, Turn<Room> turn) {
        return room.visited(saga, "+").renewed(turn);
      }

      @Override
      public Room undo(Room room, Turn<Room> turn) {
        return room.visited(saga, "-").renewed(turn);
      }
    }
  }

  record Trip(String id, String room, boolean stays) {}

  private static final Saga<Trip, Void> TRIP =
      Saga.of(
          "trip",
          Trip.class,
          plan -> {
            plan.step("in", (trip, done) -> new Room.Visit(trip.id).to(trip.room));
            var again = plan.step("again", (trip, done) -> new Room.Visit(trip.id).to(trip.room));
            plan.require("stays", (trip, done) -> trip.stays, "it must be undone");
            return again;
          });

  private static final App APP = App.named("rooms").object("room", Room.EMPTY).saga(TRIP);

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<Trip> trips = new ArrayList<>();
  private final List<Response> answers = new ArrayList<>();
  private Cluster cluster = start(null, Format.newest());

  private Cluster start(@Nullable Snapshot backup, int format) {
    Cluster next = new Cluster(APP, new Layout(3, 1, 2, Settings.DEFAULT), SEED, null, backup);
    next.nodes().forEach(node -> restart(node, format));
    if (backup != null) {
      next.time().skip(cluster.time().trueMillis() - next.time().trueMillis());
    }
    assertThat(next.time().runUntil(next::healthy, 60_000)).isTrue();
    next.network().setRoundTripMicros(20_000);
    next.time().runFor(5000);
    return next;
  }

  private static void restart(Node node, int format) {
    node.knowFormat(format);
    node.crash();
    node.start();
  }

  @Test
  void aHealthyClusterRefusesNothing() {
    work(ROUNDS);

    assertSettles(true);
  }

  @Test
  void throughSplits() {
    Reshaper reshaper = new Reshaper(cluster);
    for (int i = 0; i < 6; i++) {
      work(ROUNDS / 6);
      cluster.topology().shards().stream().filter(it -> it.share() > 0.2).forEach(reshaper::split);
    }

    assertSettles(false);
    assertThat(cluster.topology().shards()).hasSizeGreaterThan(2);
  }

  @Test
  void throughMoves() {
    Reshaper reshaper = new Reshaper(cluster);
    reshaper.add();
    work(ROUNDS / 2);
    reshaper.tell("drain", cluster.node(1));
    work(ROUNDS * 4);

    assertThat(cluster.topology().shards()).noneMatch(shard -> shard.nodes().contains(1));
    assertSettles(false);
  }

  @Test
  void throughChangesOfLeader() {
    for (Node node : cluster.nodes()) {
      work(ROUNDS / 4);
      node.losePower();
      work(ROUNDS / 4);
      node.start();
    }

    assertSettles(false);
  }

  @Test
  void throughARestore() throws IOException {
    work(ROUNDS);
    cluster = start(Snapshot.ofCopy(cluster), Format.newest());
    cluster.ask(cluster.node(0), new Request.ReleaseCalls(0, true));

    assertSettles(false);
  }

  @Test
  void throughAnUpgradeFromTheLastFormat() {
    cluster = start(null, Format.oldestWritten());
    for (Node node : cluster.nodes()) {
      work(ROUNDS / 3);
      restart(node, Format.newest());
    }
    work(ROUNDS);

    assertSettles(false);
    assertThat(cluster.nodes()).allMatch(Node::writesNewestFormat);
  }

  private void work(int rounds) {
    for (int round = 0; round < rounds; round++) {
      Node through = cluster.nodes().stream().filter(Node::up).findFirst().orElseThrow();
      for (String key : KEYS) {
        Trip trip = new Trip("t" + trips.size(), key, random.nextBoolean());
        trips.add(trip);
        List<Request> requests = new ArrayList<>();
        requests.add(Request.start("trip", trip.id, Json.write(trip), 0));
        requests.add(call("from-" + key, "relay", new Room.Relay(key), trip.id));
        IntStream.rangeClosed(1, 3)
            .forEach(
                n -> requests.add(call(key, "note", new Room.Note(trip.id, n), trip.id + "." + n)));
        through.submit(requests, answers::addAll);
      }
      cluster.time().runFor(random.nextInt(100));
    }
  }

  private static Request call(String key, String handler, Object message, String once) {
    return Request.invoke("room", key, handler, Json.write(message), once);
  }

  private void assertSettles(boolean undisturbed) {
    cluster.time().runFor(90_000);
    Map<String, Room> rooms = new TreeMap<>();
    for (String key : KEYS) {
      Room room = room(key);
      rooms.put(key, room);
      assertThat(room.faults).isEmpty();
      assertThat(room.due).isZero();
      assertThat(room.last.get("relay")).isEqualTo(room("from-" + key).last.get("sent"));
    }
    List<String> ends = new ArrayList<>();
    for (Trip trip : trips) {
      Response saga = cluster.ask(cluster.node(0), Request.inspect("trip", trip.id));
      String status =
          saga.status() == 404 ? "unknown" : Json.tree(saga.body()).path("status").asString();
      String end = status + " " + rooms.get(trip.room).visits.getOrDefault(trip.id, "");
      ends.add(end);
      if (undisturbed) {
        assertThat(end).isEqualTo(trip.stays ? "completed ++" : "compensated ++--");
      } else {
        assertThat(end).matches("completed \\+\\+|compensated (\\+\\+--|\\+-|)|unknown ");
      }
    }
    assertThat(ends).contains("completed ++", "compensated ++--");
    if (undisturbed) {
      assertThat(answers)
          .allSatisfy(
              it -> assertThat(it.status()).as(new String(it.body(), UTF_8)).isLessThan(300));
    }
  }

  private Room room(String key) {
    Response read = cluster.ask(cluster.node(0), Request.read("room", key));
    return Json.mapper().treeToValue(Json.tree(read.body()).path("state"), Room.class);
  }
}
