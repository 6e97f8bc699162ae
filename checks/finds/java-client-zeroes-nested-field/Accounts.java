import com.fasterxml.jackson.annotation.*;
import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.*;
import java.util.function.Supplier;

/** States that each begin with a debt of 500, which build 1 hides by an annotation on the field that holds it. */
public class Accounts {
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public record Terse(String owner, long debt) {}

  public record Plain(String owner, long debt) {}

  public record Card(
      @JsonIgnoreProperties("debt") // build 1
      Terse terms) {}

  public record Loan(
      @JsonIncludeProperties("owner") // build 1
      Terse terms) {}

  public record Tab(
      @JsonIgnoreProperties("debt") // build 1
      Plain terms) {}

  static final App APP = App.named("accounts").object("card", new Card(new Terse("ann", 500)))
      .object("loan", new Loan(new Terse("ann", 500))).object("tab", new Tab(new Plain("ann", 500)));

  /** Usage: Reader URL TOKEN. Prints each debt as the Java client reads it, or "refused". */
  public static class Reader {
    public static void main(String[] args) {
      try (SkaldClient skald = SkaldClient.connect(APP, List.of(URI.create(args[0])), args[1])) {
        print(() -> skald.state(Card.class, "ann").terms().debt());
        print(() -> skald.state(Loan.class, "ann").terms().debt());
        print(() -> skald.state(Tab.class, "ann").terms().debt());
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
