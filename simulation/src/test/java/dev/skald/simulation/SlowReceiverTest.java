package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.BulkWorkTest.Mill;
import dev.skald.simulation.BulkWorkTest.Work;
import dev.skald.testkit.cluster.Costs;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard's schedules and time-outs, while another shard is slow to take its messages. */
class SlowReceiverTest {
  private static final int TIMERS = 1000;

  private static final Saga<Work, Void> LAPSES =
      Saga.of(
          "lapses",
          Work.class,
          plan -> {
            plan.step("hold", (work, done) -> new Mill.Hold().to(work.mill()));
            plan.awaitSignal("go", Boolean.class, Duration.ofSeconds(5));
            return plan.step("again", (work, done) -> new Mill.Hold().to(work.mill()));
          });

  /** It counts the firings that send nothing. */
  public record Clock(long done) {
    @Exposed
    public record Remind(String name, List<String> mills, long afterMillis)
        implements Event<Clock> {
      @Override
      public Clock apply(Clock clock, Turn<Clock> turn) {
        for (int i = 0; i < TIMERS; i++) {
          turn.schedule(name + i, turn.now().plusMillis(afterMillis), new Ring(mills));
        }
        return clock;
      }
    }

    public record Ring(List<String> mills) implements Event<Clock> {
      @Override
      public Clock apply(Clock clock, Turn<Clock> turn) {
        mills.forEach(mill -> turn.send(new Mill.Grind(), mill));
        return mills.isEmpty() ? new Clock(clock.done + 1) : clock;
      }
    }

    /** Starts sagas that time out, and are then undone on {@code mill}. */
    @Exposed
    public record Start(String name, String mill) implements Event<Clock> {
      @Override
      public Clock apply(Clock clock, Turn<Clock> turn) {
        for (int i = 0; i < TIMERS; i++) {
          turn.start(LAPSES, name + i, new Work(mill));
        }
        return clock;
      }
    }
  }

  private final Shop shop =
      new Shop(
          Shop.layout(3).with(Shop.REAL_LOG),
          4,
          300,
          1,
          app -> app.object("mill", new Mill(0)).object("clock", new Clock(0)).saga(LAPSES));
  private final String sender = shop.keyWhere("mill", shard -> shard == 0);
  private final String neighbour = shop.keyWhere("mill", shard -> shard == 0);
  private final String receiver = shop.keyWhere("mill", shard -> shard == 1);

  @Test
  void schedulesThatSendNothingAreNotHeldUp() {
    call("clock", sender, "remind", new Clock.Remind("own", List.of(), 2000));
    shop.run(1);
    slowDownReceiver();
    call("mill", sender, "send", new Mill.Send(List.of(receiver), 9000));
    shop.run(2.9);

    assertThat(done("clock", sender)).isEqualTo(TIMERS);
  }

  @Test
  void schedulesThatSendToItHoldUpOnlyThoseOfTheirOwnObject() {
    for (int i = 0; i < 5; i++) {
      call("clock", sender, "remind", new Clock.Remind(i + "-far", List.of(receiver), 1500));
    }
    call("clock", sender, "remind", new Clock.Remind("own", List.of(), 2000));
    call("clock", neighbour, "remind", new Clock.Remind("own", List.of(), 2000));
    shop.run(1);
    slowDownReceiver();
    shop.run(3);

    assertThat(done("clock", neighbour)).isEqualTo(TIMERS);
    assertThat(done("clock", sender)).isZero();

    recover();
    assertThat(done("clock", sender)).isEqualTo(TIMERS);
    assertThat(done("mill", receiver)).isEqualTo(5 * TIMERS);
  }

  @Test
  void timeOutsThatUndoOnItHoldUpNoOthers() {
    for (int i = 0; i < 5; i++) {
      call("clock", sender, "start", new Clock.Start(i + "-far", receiver));
    }
    shop.run(2);
    String id = shop.keyWhere("lapses", shard -> shard == 0);
    shop.ask(Request.start("lapses", id, Json.write(new Work(neighbour)), 0));
    slowDownReceiver();
    shop.run(5.5);

    assertThat(done("mill", neighbour)).isOne();

    recover();
    assertThat(done("mill", receiver)).isEqualTo(5 * TIMERS);
  }

  private void slowDownReceiver() {
    shop.cluster
        .node(shop.cluster.topology().shards().get(1).nodes().getFirst())
        .setCosts(Costs.TYPICAL.times(100));
  }

  private void recover() {
    shop.cluster.nodes().forEach(node -> node.setCosts(Costs.TYPICAL));
    shop.run(8);
  }

  private long done(String type, String key) {
    return Json.tree(shop.ask(Request.read(type, key)).body()).at("/state/done").asLong();
  }

  private void call(String type, String key, String handler, Record message) {
    assertThat(shop.ask(Request.invoke(type, key, handler, Json.write(message), "")).status())
        .isEqualTo(200);
  }
}
