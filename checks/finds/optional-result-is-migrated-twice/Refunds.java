import dev.skald.api.*;
import dev.skald.node.Skald;

/** A receipt that once went from euros to cents, and whose field build 2 only renames. */
public class Refunds {
  public record InEuros(long amount) {}

  public record Receipt(long amount) {} // build 1
  public record InCents(long amount) {} // build 2
  public record Receipt(long cents) {} // build 2

  public record Wallet(long balance) {
    public record Credit(long cents) implements StepWithResult<Wallet, Receipt> {
      public Reply<Wallet, Receipt> apply(Wallet wallet, Turn<Wallet> turn) {
        return turn.reply(new Wallet(wallet.balance + cents), new Receipt(cents));
      }

      public Wallet undo(Wallet wallet, Receipt receipt, Turn<Wallet> turn) {
        return new Wallet(wallet.balance - cents);
      }
    }
  }

  public record Refund(long cents) {}

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("refunds").object("wallet", new Wallet(0))
        .migration(Receipt.class, InEuros.class, old -> new Receipt(100 * old.amount())) // build 1
        .migration(Receipt.class, InEuros.class, old -> new InCents(100 * old.amount())) // build 2
        .migration(Receipt.class, InCents.class, old -> new Receipt(old.amount())) // build 2
        .saga(Saga.of("maybe", Refund.class, plan -> plan.stepIf("credit", (refund, done) -> refund.cents() > 0,
            (refund, done) -> new Wallet.Credit(refund.cents()).to("ada"))))
        .saga(Saga.of("always", Refund.class, plan -> plan.step("credit",
            (refund, done) -> new Wallet.Credit(refund.cents()).to("ada")))));
  }
}
