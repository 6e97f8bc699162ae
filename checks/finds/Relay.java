import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Long jobs of events, beside a reminder and a hold that times out. */
public class Relay {
  public record Desk(long hops, long rang, long held) {
    @Exposed
    public record Launch(int runners, long until) implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        for (int i = 0; i < runners; i++) turn.send(new Hop(i, until), "r" + i % 1000);
        return desk;
      }
    }

    public record Hop(int place, long until) implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        if (System.currentTimeMillis() < until) turn.send(new Hop(place + 1, until), "r" + (place + 1) % 1000);
        return new Desk(desk.hops + 1, desk.rang, desk.held);
      }
    }

    @Exposed
    public record Mail(int letters) implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        for (int i = 0; i < letters; i++) turn.send(new Letter(), "r" + i);
        return desk;
      }
    }

    public record Letter() implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        LockSupport.parkNanos(500_000);
        return new Desk(desk.hops + 1, desk.rang, desk.held);
      }
    }

    @Exposed
    public record Remind() implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.schedule("ring", turn.now().plusSeconds(5), new Ring());
        return desk;
      }
    }

    public record Ring() implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        return new Desk(desk.hops, desk.rang + 1, desk.held);
      }
    }

    public record Hold() implements Step<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        return new Desk(desk.hops, desk.rang, desk.held + 1);
      }

      public Desk undo(Desk desk, Turn<Desk> turn) {
        return new Desk(desk.hops, desk.rang, desk.held - 1);
      }
    }
  }

  public record Nothing() {}

  static final Saga<Nothing, Nothing> BOOKING = Saga.of("booking", Nothing.class, plan -> {
    plan.step("hold", (input, done) -> new Desk.Hold().to(done.id()));
    return plan.awaitSignal("paid", Nothing.class, Duration.ofSeconds(5));
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("relay").object("desk", new Desk(0, 0, 0)).saga(BOOKING));
  }
}
