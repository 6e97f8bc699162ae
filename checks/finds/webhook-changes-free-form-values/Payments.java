import dev.skald.api.*;
import dev.skald.node.Skald;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.*;

/** A webhook that gives a wallet a payment's details in a map. */
public class Payments {
  public record Wallet(long cents) {
    @Exposed
    public record Deposit(Map<String, Object> details) implements Event<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.cents + ((BigDecimal) details.get("amount")).movePointRight(2).longValueExact());
      }
    }
  }

  public record Payer(String name) {}

  public record Paid(String type, long created, Payer payer, Map<String, Object> data) {}

  static Delivery paid(Paid event) {
    BigDecimal amount = new BigDecimal(event.data().get("amount").toString());
    Map<String, Object> details = switch (event.type()) {
      case "whole" -> event.data();
      case "record" -> Map.of("amount", amount, "payer", event.payer());
      default -> Map.of("amount", amount, "payer", event.payer().name());
    };
    return Delivery.call(new Wallet.Deposit(details), "ada", event.type(), Instant.ofEpochSecond(event.created()));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("payments").object("wallet", new Wallet(0))
        .webhook("bank", (header, body, now) -> true, Paid.class, Payments::paid));
  }
}
