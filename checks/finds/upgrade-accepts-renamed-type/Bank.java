import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 gives the wallets' type another name. Its clients use only the saga, so they notice no change. */
public class Bank {
  public record Wallet(long balance) {
    public record Credit(long cents) implements StepWithResult<Wallet, Long> {
      public Reply<Wallet, Long> apply(Wallet wallet, Turn<Wallet> turn) {
        return turn.reply(new Wallet(wallet.balance + cents), wallet.balance + cents);
      }

      public Wallet undo(Wallet wallet, Long result, Turn<Wallet> turn) {
        return new Wallet(wallet.balance - cents);
      }
    }
  }

  public record TopUp(String wallet, long cents) {}

  static final Saga<TopUp, Long> TOP_UP = Saga.of("topUp", TopUp.class,
      plan -> plan.step("credit", (topUp, done) -> new Wallet.Credit(topUp.cents()).to(topUp.wallet())));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("bank").object("wallet", new Wallet(0)).saga(TOP_UP)); // build 1
    Skald.run(args, config -> App.named("bank").object("account", new Wallet(0)).saga(TOP_UP)); // build 2
    Skald.run(args, config -> App.named("bank").object("wallet", new Wallet(0)).saga(TOP_UP)); // build 3
  }
}
