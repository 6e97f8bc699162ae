package lab;

import dev.skald.api.*;
import java.util.concurrent.locks.LockSupport;

/** Its handlers hang until a given time, so the open batch of a shard that others use is dropped. It counts the turns that were kept. */
public record Hang(long asked, long done) {
  static final Saga<Stay, Long> SAGA = Saga.of("stay", Stay.class, plan -> plan.step("stay", (stay, done) -> stay.to(done.id())));

  /** {@code how} is "event" or "schedule". */
  @Exposed
  public record Ask(String how, long until) implements Event<Hang> {
    public Hang apply(Hang hang, Turn<Hang> turn) {
      if (how.equals("event")) turn.send(new Sleep(until), turn.key());
      else turn.schedule("sleep", turn.now().plusMillis(20), new Sleep(until));
      return new Hang(hang.asked + 1, hang.done);
    }
  }

  public record Sleep(long until) implements Event<Hang> {
    public Hang apply(Hang hang, Turn<Hang> turn) {
      sleep(until);
      return new Hang(hang.asked, hang.done + 1);
    }
  }

  /** The one step of a saga, which is later purged. */
  public record Stay(long until) implements StepWithResult<Hang, Long> {
    public Reply<Hang, Long> apply(Hang hang, Turn<Hang> turn) {
      sleep(until);
      return turn.reply(new Hang(hang.asked + 1, hang.done + 1), until);
    }

    public Hang undo(Hang hang, Long result, Turn<Hang> turn) {
      return new Hang(hang.asked - 1, hang.done - 1);
    }
  }

  private static void sleep(long until) {
    while (Lab.mono() < until) {
      Thread.interrupted();
      LockSupport.parkNanos(10_000_000);
    }
  }
}
