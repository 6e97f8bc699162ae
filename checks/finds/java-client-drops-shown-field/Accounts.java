import com.fasterxml.jackson.annotation.*;
import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.*;
import java.util.function.Supplier;

/** Two states that each begin with a debt of 500. Answers show a loan's debt, and hide a card's. */
public class Accounts {
  @JsonIgnoreProperties(value = "debt", allowGetters = true) // build 1
  public record Loan(String owner, Optional<Long> debt) {}

  @JsonInclude(JsonInclude.Include.NON_DEFAULT) // build 1
  public record Card(String owner, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) long debt) {}

  static final App APP =
      App.named("accounts").object("loan", new Loan("ann", Optional.of(500L))).object("card", new Card("ann", 500));

  /** Usage: Reader URL TOKEN. Prints each debt as the Java client reads it, or "refused". */
  public static class Reader {
    public static void main(String[] args) {
      try (SkaldClient skald = SkaldClient.connect(APP, List.of(URI.create(args[0])), args[1])) {
        print(() -> skald.state(Loan.class, "ann").debt());
        print(() -> skald.state(Card.class, "ann").debt());
      }
    }

    static void print(Supplier<Object> read) {
      try {
        System.out.println(read.get());
      } catch (IllegalArgumentException refused) {
        System.out.println("refused");
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> APP);
  }
}
