import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.Map;

/** A map's keys are records that have a toString() for people. */
public class Tills {
  public record Account(String owner, String currency) {
    @Override public String toString() { return owner; } // build 1
  }

  public record Till(Map<Account, Integer> sums) {
    @Exposed public record Fill() implements Event<Till> {
      public Till apply(Till old, Turn<Till> turn) {
        return new Till(Map.of(new Account("ann", "EUR"), 5, new Account("ann", "USD"), 7));
      }
    }

    @Exposed public record Replace(Map<Account, Integer> sums) implements Event<Till> {
      public Till apply(Till old, Turn<Till> turn) { return new Till(sums); }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("tills").object("till", new Till(Map.of())));
  }
}
