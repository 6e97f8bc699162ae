import com.fasterxml.jackson.annotation.*;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.Map;

/** Wallets that total their payments by card. In build 1 a card is masked as a key. In build 2 it has a derived property. */
public class Cards {
  public record Card(String number) {
    @JsonKey // build 1
    @JsonProperty // build 2
    public String masked() {
      return "****" + number.substring(number.length() - 4);
    }
  }

  public record Receipt(Map<Card, Long> paid) {}

  public record Wallet(Map<Card, Long> spent) {
    public record Pay(long amount) implements Step<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(Map.of(CARD, amount));
      }

      public Wallet undo(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(Map.of());
      }
    }
  }

  static final Card CARD = new Card("11112222");

  static final Saga<Long, Receipt> PAY =
      Saga.of("pay", Long.class, plan -> {
        plan.pointOfNoReturn();
        return plan.finish("pay", (amount, done) -> new Wallet.Pay(amount).to(done.id()))
            .map(none -> new Receipt(Map.of(CARD, 25L)));
      });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("cards").object("wallet", new Wallet(Map.of())).saga(PAY));
  }
}
