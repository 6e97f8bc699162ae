import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;

/** One seller's sales, by time. The two builds differ in a handler's code. */
public class Sales {
  public record Sale(String seller, Instant at, long cents) {
    @Exposed public record Make(long number) implements Event<Sale> {
      public Sale apply(Sale sale, Turn<Sale> turn) {
        if (number < 0) throw new IllegalArgumentException("no such sale"); // build 2
        return new Sale("ada", Instant.ofEpochSecond(number), number % 1000);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("sales")
        .object("sale", new Sale("", Instant.EPOCH, 0))
        .index(Index.of(Sale.class, "recent").by("seller").orderBy("at").summing("cents")));
  }
}
