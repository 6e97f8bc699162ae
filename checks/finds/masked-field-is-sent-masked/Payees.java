import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

/** Payees whose bank details are kept from those who read their state. */
public class Payees {
  record Notice(String id, long created, String order) {}

  public static class LastFour extends ValueSerializer<String> {
    @Override
    public void serialize(String text, JsonGenerator out, SerializationContext context) {
      out.writeString("****" + text.substring(Math.max(0, text.length() - 4)));
    }
  }

  public record Bank(
      @JsonSerialize(using = LastFour.class) // build 1
          String iban,
      @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) // build 1
          Optional<String> mandate) {}

  public record Payee(Bank bank) {
    @Exposed
    public record Save(Bank bank) implements Event<Payee> {
      public Payee apply(Payee old, Turn<Payee> turn) {
        return new Payee(bank);
      }
    }

    @Exposed
    public record Reveal() implements Query<Payee, String> {
      public String read(Payee payee, View view) {
        return payee.bank.iban() + "/" + payee.bank.mandate().orElse("");
      }
    }
  }

  static final Payee.Save SAVE =
      new Payee.Save(new Bank("DE89370400440532013000", Optional.of("m-17")));

  static Delivery saved(Notice event) {
    return Delivery.call(SAVE, event.order(), event.id(), Instant.ofEpochSecond(event.created()));
  }

  static final App APP =
      App.named("payees")
          .object("payee", new Payee(new Bank("", Optional.empty())))
          .webhook("stripe", WebhookVerifier.stripe("whsec_a"), Notice.class, Payees::saved);

  /** Usage: Sender URL TOKEN. Prints whether the Java client's call succeeded. */
  public static class Sender {
    public static void main(String[] args) throws Refusal {
      try (SkaldClient skald = SkaldClient.connect(APP, List.of(URI.create(args[0])), args[1])) {
        skald.send(SAVE, "java");
        System.out.println(true);
      } catch (RuntimeException refused) {
        System.err.println(refused);
        System.out.println(false);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> APP);
  }
}
