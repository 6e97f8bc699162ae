import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A purchase takes its price from a purse, and gives a bonus. An undo deletes a purse that it leaves empty. */
public class Purses {
  public record Purchase(String purse, long price, long bonus) {}

  public record Purse(long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Purse> {
      public Purse apply(Purse purse, Turn<Purse> turn) {
        return new Purse(purse.balance + amount);
      }
    }

    public record Debit(long amount) implements Step<Purse> {
      public Purse apply(Purse purse, Turn<Purse> turn) throws Refusal {
        if (purse.balance < amount) throw new Refusal("too little");
        return new Purse(purse.balance - amount);
      }

      public Purse undo(Purse purse, Turn<Purse> turn) {
        return new Purse(purse.balance + amount);
      }
    }

    public record Credit(long amount) implements Step<Purse> {
      public Purse apply(Purse purse, Turn<Purse> turn) {
        return new Purse(purse.balance + amount);
      }

      public Purse undo(Purse purse, Turn<Purse> turn) {
        if (purse.balance == amount) {
          turn.delete();
          return purse; // As in the marketplace example's Ticket: the state goes with the object.
        }
        return new Purse(purse.balance - amount);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("purses").object("purse", new Purse(0)).saga(Saga.of("buy", Purchase.class, plan -> {
      plan.step("pay", (buy, done) -> new Purse.Debit(buy.price()).to(buy.purse()));
      plan.step("bonus", (buy, done) -> new Purse.Credit(buy.bonus()).to(buy.purse()));
      return plan.awaitSignal("confirm", String.class, Duration.ofDays(1));
    })));
  }
}
