import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;
import java.util.*;

/** A desk keeps one schedule, set for its earliest payout. Each firing makes one payout. */
public class Payouts {
  public record Payout(String id, long at) {}

  public record Desk(List<Payout> waiting) {
    static Desk of(List<Payout> waiting, Turn<Desk> turn) {
      if (!waiting.isEmpty()) {
        turn.schedule("next", Instant.ofEpochMilli(waiting.getFirst().at()), new PayNext());
      }
      return new Desk(waiting);
    }

    @Exposed
    public record Add(String id, long at) implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        List<Payout> all = new ArrayList<>(desk.waiting);
        all.add(new Payout(id, at));
        all.sort(Comparator.comparingLong(Payout::at));
        return of(all, turn);
      }
    }

    public record PayNext() implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.send(new Payee.Credit(), desk.waiting.getFirst().id());
        return of(desk.waiting.subList(1, desk.waiting.size()), turn);
      }
    }
  }

  public record Payee(int credits) {
    public record Credit() implements Event<Payee> {
      public Payee apply(Payee payee, Turn<Payee> turn) {
        return new Payee(payee.credits + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("payouts")
                .object("desk", new Desk(List.of()))
                .object("payee", new Payee(0)));
  }
}
