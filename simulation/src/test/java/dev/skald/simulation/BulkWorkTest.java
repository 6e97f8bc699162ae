package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.channel.Lane;
import dev.skald.core.frame.Frames;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.simulation.Shop.Period;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Delay;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Seconds' worth of work falls due at once, and live work hardly notices. */
public class BulkWorkTest {
  private static final int PIECES = 18_000;
  private static final int GROUP = 1000;
  private static final long PIECE_MICROS = 200;
  private static final int DUE_SECONDS = 5;
  private static final int LANE_AT = 9;

  private static final Saga<Work, Void> LAPSES = waitingFor("lapses", DUE_SECONDS);
  private static final Saga<Work, Void> WAITS = waitingFor("waits", 3600);

  private static final Saga<Work, Void> HASTY =
      Saga.of(
          "hasty",
          Work.class,
          plan ->
              plan.deadline(Duration.ofSeconds(1))
                  .step("hold", (work, done) -> new Mill.Hold().to(work.mill)));

  private final Shop shop =
      new Shop(
          Shop.layout(3).with(Shop.REAL_LOG),
          4,
          300,
          1,
          app -> app.object("mill", new Mill(0)).saga(LAPSES).saga(WAITS).saga(HASTY));

  /** One on each shard. */
  private final List<String> mills =
      IntStream.range(0, 3).mapToObj(n -> shop.keyWhere("mill", shard -> shard == n)).toList();

  public enum Kind {
    TIME_OUTS,
    SIGNALS,
    SCHEDULES,
    EVENTS
  }

  @ParameterizedTest
  @EnumSource
  void checkoutsGoOnWhileItIsAllDone(Kind kind) {
    prepare(kind);
    Shop.Stream checkouts = shop.checkouts().rate(600);
    Period period = shop.run(3);
    checkouts.rate(0);
    shop.run(8);

    assertThat(checkouts.p99(period)).as("%s", checkouts).isLessThan(400);
    assertThat(done()).isEqualTo(PIECES);
  }

  @Test
  void callsThatFanOutGetNoCheckoutOrOtherCallRefused() {
    Shop.Stream checkouts = shop.checkouts().rate(600);
    Shop.Stream senders = shop.stream(id -> call(id, "send", new Mill.Send(List.of("other"), 1)));
    senders.rate(100);
    for (int i = 0; i < PIECES; i += GROUP) {
      Request fanOut = call("s" + i, "send", new Mill.Send(mills, GROUP));
      shop.anyNode().submit(List.of(fanOut), answers -> {});
    }
    Period period = shop.run(2);
    checkouts.rate(0);
    shop.run(2);

    assertThat(checkouts.p99(period)).as("%s", checkouts).isLessThan(400);
    assertThat(senders.refusedShare(period)).isZero();
    assertThat(done()).isEqualTo(PIECES);
  }

  @Test
  void theEventsOfLiveCallsKeepUpWithAFloodOfThem() {
    Shop.Stream senders = shop.stream(id -> call(id, "send", new Mill.Send(mills, 3))).rate(6000);
    shop.run(3);
    senders.rate(0);
    shop.run(0.7);

    assertThat(done()).isEqualTo(3 * senders.visits.stream().filter(Shop.Visit::finished).count());
  }

  @Test
  void aSagaIsUndoneAtItsDeadlineThoughOlderTimeOutsStillWait() {
    prepare(Kind.TIME_OUTS);
    shop.cluster
        .network()
        .trap(
            frame ->
                frame.kind() == Frames.Kind.PARCEL
                    && frame.bytes()[LANE_AT] == Lane.STEPS.ordinal());
    String id = shop.keyWhere("hasty", shard -> shard == 1);

    Response end = shop.ask(Request.start("hasty", id, Json.write(new Work(mills.get(0))), 5000));

    assertThat(Json.tree(end.body()).path("status").asString()).isEqualTo("compensated");
    assertThat(done()).isLessThan(PIECES * 3 / 4);
  }

  @Test
  void schedulesFireWhileEventsKeepAWindowFull() {
    long dueAt = shop.time.trueMillis() + 1000 * DUE_SECONDS;
    shop.ask(
        call(
            mills.getFirst(),
            "prepare",
            new Mill.Prepare(Kind.SCHEDULES, mills.subList(0, 1), 0, dueAt)));
    shop.run(DUE_SECONDS - 1);
    shop.cluster
        .node(shop.cluster.topology().shards().get(1).nodes().getFirst())
        .setCosts(Costs.TYPICAL.times(100));
    shop.ask(call(mills.getFirst(), "send", new Mill.Send(mills.subList(1, 2), 9000)));
    // At most four seconds, and only while the events still fill their window.
    long end = shop.time.micros() + 4_000_000;
    while (shop.time.micros() < end && done(mills.subList(1, 2)) < 7000) {
      shop.run(0.1);
    }

    assertThat(done(mills.subList(0, 1))).isGreaterThan(GROUP / 20);
    assertThat(done(mills.subList(1, 2))).isBetween(1L, 8000L);
  }

  /** Returns as it all falls due. */
  private void prepare(Kind kind) {
    long dueAt = shop.time.trueMillis() + 1000 * DUE_SECONDS;
    for (int first = 0; first < PIECES; first += GROUP) {
      Mill.Prepare group = new Mill.Prepare(kind, mills, first, dueAt);
      assertThat(shop.ask(call(group.mill(first / GROUP), "prepare", group)).code())
          .isEqualTo(ResultCode.OK);
    }
    shop.run((dueAt - shop.time.trueMillis()) / 1000.0);
  }

  private long done() {
    return done(mills);
  }

  private long done(List<String> some) {
    return some.stream()
        .map(mill -> Json.tree(shop.ask(Request.read("mill", mill)).body()))
        .mapToLong(answer -> answer.path("state").path("done").asLong())
        .sum();
  }

  private static Request call(String mill, String handler, Record message) {
    return Request.invoke("mill", mill, handler, Json.write(message), "");
  }

  private static Saga<Work, Void> waitingFor(String name, int seconds) {
    return Saga.of(
        name,
        Work.class,
        plan -> {
          plan.step("hold", (work, done) -> new Mill.Hold().to(work.mill));
          plan.awaitSignal("go", Boolean.class, Duration.ofSeconds(seconds));
          plan.pointOfNoReturn();
          return plan.finish("grind", (work, done) -> new Mill.Grind().to(work.mill));
        });
  }

  public record Work(String mill) {}

  /** It counts the pieces of work that it has done. */
  public record Mill(long done) {
    Mill grind() {
      Delay.thisTurn(PIECE_MICROS);
      return new Mill(done + 1);
    }

    @Exposed
    public record Prepare(Kind kind, List<String> mills, int first, long dueAt)
        implements Event<Mill> {
      String mill(int number) {
        return mills.get(number % mills.size());
      }

      @Override
      public Mill apply(Mill mill, Turn<Mill> turn) {
        Instant due = Instant.ofEpochMilli(dueAt);
        for (int i = first; i < first + GROUP; i++) {
          switch (kind) {
            case TIME_OUTS -> turn.start(LAPSES, "s" + i, new Work(mill(i)));
            case SIGNALS -> turn.start(WAITS, "s" + i, new Work(mill(i)));
            case SCHEDULES -> turn.schedule("s" + i, due, new Grind());
            case EVENTS -> {}
          }
        }
        if (kind == Kind.SIGNALS || kind == Kind.EVENTS) {
          turn.schedule(
              "g" + first, due, kind == Kind.EVENTS ? new Send(mills, GROUP) : new Signal(first));
        }
        return mill;
      }
    }

    @Exposed
    public record Send(List<String> mills, int count) implements Event<Mill> {
      @Override
      public Mill apply(Mill mill, Turn<Mill> turn) {
        IntStream.range(0, count).forEach(i -> turn.send(new Grind(), mills.get(i % mills.size())));
        return mill;
      }
    }

    public record Signal(int first) implements Event<Mill> {
      @Override
      public Mill apply(Mill mill, Turn<Mill> turn) {
        IntStream.range(first, first + GROUP).forEach(i -> turn.signal(WAITS, "s" + i, "go", true));
        return mill;
      }
    }

    public record Grind() implements Event<Mill> {
      @Override
      public Mill apply(Mill mill, Turn<Mill> turn) {
        return mill.grind();
      }
    }

    public record Hold() implements Step<Mill> {
      @Override
      public Mill apply(Mill mill, Turn<Mill> turn) {
        return mill;
      }

      @Override
      public Mill undo(Mill mill, Turn<Mill> turn) {
        return mill.grind();
      }
    }
  }
}
