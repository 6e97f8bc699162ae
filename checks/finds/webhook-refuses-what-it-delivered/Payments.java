import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;
import java.util.*;

/** A webhook that credits a wallet. The event's type says what its message holds beside the amount. */
public class Payments {
  public enum Source { CARD }

  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount, Collection<String> tags, Map<String, Object> details) implements Event<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.balance + amount);
      }
    }
  }

  public record Paid(String type, long created, long amount, Map<String, String> metadata) {}

  static Delivery paid(Paid event) {
    Instant created = Instant.ofEpochSecond(event.created());
    Wallet.Deposit deposit = switch (event.type()) {
      case "keys" -> new Wallet.Deposit(event.amount(), event.metadata().keySet(), Map.of());
      case "time" -> new Wallet.Deposit(event.amount(), List.of(), Map.of("at", created));
      case "enum" -> new Wallet.Deposit(event.amount(), List.of(), Map.of("source", Source.CARD));
      default -> new Wallet.Deposit(event.amount(), List.of("gift"), Map.of("at", created.toString()));
    };
    return Delivery.call(deposit, "ada", event.type(), created);
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("payments").object("wallet", new Wallet(0))
        .webhook("bank", (header, body, now) -> true, Paid.class, Payments::paid));
  }
}
