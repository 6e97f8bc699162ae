package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Recurrence;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Snapshot;
import dev.skald.testsupport.OpenBug;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** A hold that a schedule ends outlasts the recovery that keeps its saga waiting. */
class RestoredHoldsTest {
  /** How a hold's schedule ends it. */
  enum Ending {
    FREES,
    CANCELS,
    /** It recurs, and so is not held. */
    SWEEPS
  }

  record Seat(boolean held, int expiries) {
    record Hold(Ending ending) implements Step<Seat> {
      @Override
      public Seat apply(Seat seat, Turn<Seat> turn) throws Refusal {
        if (seat.held) {
          throw new Refusal("it is taken");
        }
        if (ending == Ending.SWEEPS) {
          turn.schedule("expiry", Recurrence.every(Duration.ofSeconds(25)), new Expire(ending));
        } else {
          turn.schedule("expiry", turn.now().plusSeconds(25), new Expire(ending));
        }
        return new Seat(true, seat.expiries);
      }

      @Override
      public Seat undo(Seat seat, Turn<Seat> turn) {
        return new Seat(false, seat.expiries);
      }
    }

    record Confirm() implements Step<Seat> {
      @Override
      public Seat apply(Seat seat, Turn<Seat> turn) throws Refusal {
        if (!seat.held) {
          throw new Refusal("the hold has expired");
        }
        turn.cancel("expiry");
        return seat;
      }

      @Override
      public Seat undo(Seat seat, Turn<Seat> turn) {
        return seat;
      }
    }

    @Exposed
    record Arm() implements Event<Seat> {
      @Override
      public Seat apply(Seat seat, Turn<Seat> turn) {
        turn.schedule("other", turn.now().plusSeconds(40), new Count());
        return seat;
      }
    }

    record Count() implements Event<Seat> {
      @Override
      public Seat apply(Seat seat, Turn<Seat> turn) {
        return new Seat(seat.held, seat.expiries + 100);
      }
    }

    record Expire(Ending ending) implements Event<Seat> {
      @Override
      public Seat apply(Seat seat, Turn<Seat> turn) {
        if (ending == Ending.CANCELS) {
          turn.cancel(BOOKING, "b");
        }
        return new Seat(ending == Ending.CANCELS, seat.expiries + 1);
      }
    }
  }

  private static final Saga<Ending, Void> BOOKING =
      Saga.of(
          "book",
          Ending.class,
          plan -> {
            plan.deadline(Duration.ofSeconds(30));
            plan.step("hold", (ending, done) -> new Seat.Hold(ending).to("s"));
            plan.awaitSignal("paid", Boolean.class, Duration.ofHours(1));
            return plan.step("confirm", (ending, done) -> new Seat.Confirm().to("s"));
          });

  private Cluster cluster;

  @ParameterizedTest
  @EnumSource(names = {"FREES", "CANCELS"})
  void aBookingThatHadCompletedDoesSoAgain(Ending ending) throws IOException {
    payLateInTheRecovery(ending);

    assertThat(statusOf("b")).isEqualTo("completed");
    assertThat(expiries()).isZero();
  }

  @Test
  void soItShouldIfARecurringScheduleFreesItsHold() throws IOException {
    payLateInTheRecovery(Ending.SWEEPS);

    OpenBug.expect(
        "a recurring schedule frees a hold while a recovery keeps its saga waiting",
        () -> assertThat(statusOf("b")).isEqualTo("completed"),
        () -> assertThat(expiries()).isPositive());
  }

  private void payLateInTheRecovery(Ending ending) throws IOException {
    restoreAmid(ending);
    cluster.time().runFor(120_000);
    ask(new Request.ReleaseCalls(0, false));
    cluster.time().runFor(120_000);

    ask(Request.signal("book", "b", "paid", Json.write(true)));
    ask(new Request.EndRecovery(0, 0, false));
    cluster.time().runFor(180_000);
  }

  @Test
  void aBookingOfTheSeatThatAnExpiryHadFreedCompletesAgain() throws IOException {
    restoreAmid(Ending.FREES);
    cluster.time().runFor(60_000);
    book("later", Ending.FREES);
    ask(Request.signal("book", "later", "paid", Json.write(true)));
    ask(new Request.ReleaseCalls(0, false));
    cluster.time().runFor(590_000);

    ask(new Request.EndRecovery(0, 0, false));
    cluster.time().runFor(240_000);

    assertThat(statusOf("later")).isEqualTo("completed");
    assertThat(expiries()).isOne();
  }

  @Test
  void soItDoesIfItIsRepeatedOnceTheClusterHasOpened() throws IOException {
    restoreAmid(Ending.FREES);
    cluster.time().runFor(60_000);
    ask(new Request.ReleaseCalls(0, true));
    cluster.time().runFor(1000);

    book("later", Ending.FREES);
    ask(Request.signal("book", "later", "paid", Json.write(true)));
    cluster.time().runFor(180_000);

    assertThat(statusOf("later")).isEqualTo("completed");
  }

  @Test
  void aBookingThatHadBeenRefusedIsSoOnceTheFirstCompletes() throws IOException {
    restoreAmid(Ending.FREES);
    cluster.time().runFor(60_000);
    book("later", Ending.FREES);
    ask(Request.signal("book", "later", "paid", Json.write(true)));
    ask(Request.signal("book", "b", "paid", Json.write(true)));
    cluster.time().runFor(60_000);

    assertThat(statusOf("b")).isEqualTo("completed");
    assertThat(statusOf("later")).isEqualTo("compensated");
  }

  @Test
  void theObjectsOtherSchedulesFireOnTime() throws IOException {
    restoreAmid(Ending.FREES);
    ask(Request.invoke("seat", "s", "arm", "{}".getBytes(UTF_8), ""));
    cluster.time().runFor(41_000);

    assertThat(expiries()).isEqualTo(100);
  }

  @ParameterizedTest
  @EnumSource(names = {"FREES", "CANCELS"})
  void anAbandonedHoldExpiresSoonAfterTheRecovery(Ending ending) throws IOException {
    restoreAmid(ending);
    ask(new Request.ReleaseCalls(0, false));
    cluster.time().runFor(300_000);

    ask(new Request.EndRecovery(0, 0, false));
    cluster.time().runFor(180_000);

    assertThat(expiries()).isOne();
  }

  private void restoreAmid(Ending ending) throws IOException {
    start(null);
    book("b", ending);
    start(new Snapshot.Taker(cluster).take());
  }

  private void book(String id, Ending ending) {
    ask(Request.start("book", id, Json.write(ending), 0));
    cluster.time().runFor(1000);
  }

  private String statusOf(String id) {
    return ask(Request.inspect("book", id)).path("status").asString();
  }

  private void start(@Nullable Snapshot backup) {
    App app = App.named("desk").object("seat", new Seat(false, 0)).saga(BOOKING);
    cluster = new Cluster(app, new Layout(1, 1, 1, Settings.DEFAULT), 1, null, backup);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
  }

  private int expiries() {
    return ask(Request.read("seat", "s")).path("state").path("expiries").asInt();
  }

  private JsonNode ask(Request request) {
    return Json.tree(cluster.ask(cluster.node(0), request).body());
  }
}
