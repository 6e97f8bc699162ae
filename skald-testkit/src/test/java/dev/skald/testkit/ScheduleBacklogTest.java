package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Recurrence;
import dev.skald.api.Turn;
import dev.skald.core.memory.Budget;
import dev.skald.core.memory.Use;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Delay;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An object's due schedules wait in their rows, keep their order, and delay no other object. */
class ScheduleBacklogTest {
  private static final int COUNT = 3000;

  /** A letter is slow, a bad reminder throws, and a link sets the next for a little later. */
  enum Kind {
    QUICK,
    LETTER,
    BAD,
    LINK
  }

  record Tenant(int fired, long last, int outOfOrder) {
    /** Three fall due in each millisecond, and their names are in no order. */
    @Exposed
    record Plan(int count, long at, Kind first, Kind rest) implements Event<Tenant> {
      @Override
      public Tenant apply(Tenant tenant, Turn<Tenant> turn) {
        for (int i = 0; i < count; i++) {
          Event<Tenant> event =
              switch (i == 0 ? first : rest) {
                case QUICK -> new Remind(false);
                case BAD -> new Remind(true);
                case LETTER -> new Letter();
                case LINK -> new Link(at + count / 3);
              };
          turn.schedule("n" + i * 761 % count, Instant.ofEpochMilli(at + (i + 2) / 3), event);
        }
        return tenant;
      }
    }

    @Exposed
    record Tick() implements Event<Tenant> {
      @Override
      public Tenant apply(Tenant tenant, Turn<Tenant> turn) {
        turn.schedule("tick", Recurrence.every(Duration.ofMillis(50)), new Tock());
        return tenant;
      }
    }

    record Tock() implements Event<Tenant> {
      @Override
      public Tenant apply(Tenant tenant, Turn<Tenant> turn) {
        return tenant.after(turn, 0);
      }
    }

    record Remind(boolean bad) implements Event<Tenant> {
      @Override
      public Tenant apply(Tenant tenant, Turn<Tenant> turn) {
        if (bad) {
          throw new IllegalStateException("it has no address");
        }
        return tenant.after(turn, 1);
      }
    }

    record Letter() implements Event<Tenant> {
      @Override
      public Tenant apply(Tenant tenant, Turn<Tenant> turn) {
        Delay.thisTurn(15_000);
        return tenant.after(turn, 1);
      }
    }

    record Link(long until) implements Event<Tenant> {
      @Override
      public Tenant apply(Tenant tenant, Turn<Tenant> turn) {
        boolean goesOn = turn.dueAt().toEpochMilli() < until;
        if (goesOn) {
          turn.schedule("link", turn.dueAt().plusMillis(7), this);
        }
        return tenant.after(turn, goesOn ? 0 : 1);
      }
    }

    private Tenant after(Turn<Tenant> turn, int counted) {
      long due = turn.dueAt().toEpochMilli();
      return new Tenant(fired + counted, due, outOfOrder + (due < last ? 1 : 0));
    }
  }

  private Cluster cluster = clusterWith(Settings.DEFAULT);

  private static Cluster clusterWith(Settings settings) {
    return new Cluster(
        App.named("tenants").object("tenant", new Tenant(0, 0, 0)),
        new Layout(3, 1, 1, settings),
        1,
        null);
  }

  @Test
  void backlogsKeepTheirOrderWithinTheNodesBudget() {
    Settings usual = Settings.DEFAULT;
    cluster =
        clusterWith(
            new Settings(
                usual.retention(),
                usual.checkpointBytes(),
                usual.queueWindow(),
                usual.eraseWithin(),
                usual.cacheBytes(),
                usual.replicas(),
                2 << 20));
    int tenants = 40;
    long due = plan("t0", 50, Kind.LETTER, Kind.LETTER);
    for (int i = 1; i < tenants; i++) {
      send("t" + i, "plan", new Tenant.Plan(50, due, Kind.LETTER, Kind.LETTER));
    }
    runTo(due + 1000);
    Budget keys =
        cluster.node(cluster.leaders().get(0).leader()).host().budgets().of(Use.BACKLOG_KEYS);
    assertThat(keys.used()).isBetween(keys.limit() / 2, keys.limit() + tenants * 200L);
    runTo(due + 60_000);

    for (int i = 0; i < tenants; i++) {
      assertFired("t" + i, 50);
    }
    assertThat(keys.used()).isZero();
  }

  @Test
  void oneThatThrowsDoesNotMakeEachOfTheRestScanItsObject() {
    long due = plan("acme", COUNT, Kind.BAD, Kind.QUICK);
    long before = scans();
    runTo(due + 10_000);

    assertFired("acme", COUNT - 1);
    assertThat(scans() - before).isLessThan(COUNT / 10);
  }

  @ParameterizedTest
  @CsvSource({"LETTER,false", "LETTER,true", "LINK,false"})
  void slowOnesKeepTheirOrderAndDelayNoOtherObjectOrCall(Kind first, boolean restart) {
    long due = plan("acme", COUNT, first, Kind.LETTER);
    runTo(due - 3000);
    long othersDue = plan("other", 1, Kind.LETTER, Kind.LETTER);
    runTo(othersDue + 500);
    assertFired("other", 1);
    send("acme", "tick", new Tenant.Tick());
    if (restart) {
      stopFor(1000);
    }
    runTo(due + 120_000);

    assertFired("acme", COUNT);
  }

  @Test
  void norDoThoseThatAreQuickEnoughForTheLoop() {
    long due = plan("acme", COUNT, Kind.QUICK, Kind.QUICK);
    send("other", "plan", new Tenant.Plan(1, due + 1500, Kind.QUICK, Kind.QUICK));
    cluster.nodes().forEach(node -> node.setCosts(new Costs(5000, 0, 0, 0)));
    runTo(due + 2500);

    assertFired("other", 1);
  }

  @Test
  void manyBacklogsShareTheirScans() {
    int tenants = 40;
    long due = plan("t0", 150, Kind.LETTER, Kind.LETTER);
    for (int i = 1; i < tenants; i++) {
      send("t" + i, "plan", new Tenant.Plan(150, due, Kind.LETTER, Kind.LETTER));
    }
    long before = scans();
    runTo(due + 60_000);

    for (int i = 0; i < tenants; i++) {
      assertFired("t" + i, 150);
    }
    assertThat(scans() - before).isLessThan(tenants * 150 / 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thoseBehindAPausedOneAreNotEachListed(boolean restart) {
    letters(Request.Pause.Verb.PAUSE);
    long due = plan("acme", COUNT, Kind.LETTER, Kind.QUICK);
    runTo(due + 20_000);
    if (restart) {
      stopFor(1000);
      runTo(due + 40_000);
    }
    assertFired("acme", 0);
    String listed = Json.tree(ask(new Request.ListStalled(0, "", 100)).body()).toString();
    assertThat(listed).containsOnlyOnce("it waits for the schedule n0");

    letters(Request.Pause.Verb.RESUME);
    runTo(due + 60_000);
    assertFired("acme", COUNT);
  }

  @Test
  void aLateIntervalAmongThemKeepsItsPlaceWithFewScans() {
    long due = plan("acme", COUNT, Kind.QUICK, Kind.QUICK);
    send("acme", "tick", new Tenant.Tick());
    stopFor(20_000);
    long before = scans();
    runTo(due + 30_000);

    assertFired("acme", COUNT);
    assertThat(scans() - before).isLessThan(COUNT / 5);
  }

  private void assertFired(String key, int count) {
    JsonNode state = Json.tree(ask(Request.read("tenant", key)).body()).path("state");
    assertThat(state.path("fired").asInt()).isEqualTo(count);
    assertThat(state.path("outOfOrder").asInt()).isZero();
  }

  /** Gives the time at which the first is due. */
  private long plan(String key, int count, Kind first, Kind rest) {
    cluster.time().runUntil(cluster::healthy, 60_000);
    long due = cluster.time().trueMillis() + 5000;
    send(key, "plan", new Tenant.Plan(count, due, first, rest));
    return due;
  }

  private void letters(Request.Pause.Verb verb) {
    assertThat(ask(new Request.Pause(0, verb, "tenant", "letter")).status()).isEqualTo(200);
  }

  private long scans() {
    return cluster.nodes().stream().mapToLong(node -> node.disk().scans()).sum();
  }

  private void stopFor(long millis) {
    cluster.nodes().forEach(Node::losePower);
    cluster.time().runFor(millis);
    cluster.nodes().forEach(Node::start);
  }

  private void runTo(long time) {
    cluster.time().runFor(Math.max(0, time - cluster.time().trueMillis()));
  }

  private void send(String key, String handler, Event<Tenant> event) {
    assertThat(ask(Request.invoke("tenant", key, handler, Json.write(event), "")).status())
        .isEqualTo(200);
  }

  private Response ask(Request request) {
    cluster.time().runUntil(cluster::healthy, 60_000);
    return cluster.ask(cluster.node(0), request);
  }
}
