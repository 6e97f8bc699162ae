import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The webhook of docs/webhooks.md, with a signal that has the card's last digits. Build 1 hides those from answers. */
public class Sales {
  record Notice(String id, long created, long amount, String order) {}

  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  public record Paid(
      String id,
      @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) // build 1
      @Nullable String card) {}

  static final Saga<String, String> SALE =
      Saga.of("sale", String.class, plan -> plan.awaitSignal("paid", Paid.class, Duration.ofHours(1)).map(Paid::id));

  static Delivery paid(Notice event) {
    Instant created = Instant.ofEpochSecond(event.created());
    return Delivery.signal(SALE, event.order(), "paid", new Paid(event.id(), "4242"))
        .orElse(Delivery.call(new Wallet.Deposit(event.amount()), event.order(), event.id(), created));
  }

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("sales")
                .object("wallet", new Wallet(0))
                .saga(SALE)
                .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Sales::paid));
  }
}
