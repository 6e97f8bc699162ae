import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.Map;

/** A wallet, whose state was migrated long ago, answers with a free-form map. */
public class Wallets {
  public record WalletV1(long balance) {}

  public record Wallet(long balance, String currency) {
    @Exposed
    public record Credit(long amount) implements Command<Wallet, Map<String, Object>> { // build 1
      public Reply<Wallet, Map<String, Object>> apply(Wallet wallet, Turn<Wallet> turn) { // build 1
    public record Credit(long amount) implements Command<Wallet, Map<String, Long>> { // build 2
      public Reply<Wallet, Map<String, Long>> apply(Wallet wallet, Turn<Wallet> turn) { // build 2
        return turn.reply(new Wallet(wallet.balance + amount, wallet.currency), Map.of("balance", wallet.balance + amount));
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("wallets").object(ObjectType.of("wallet", new Wallet(0, "EUR"))
        .withMigration(new WalletV1(0), old -> new Wallet(old.balance(), "EUR"))));
  }
}
