import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.regex.Pattern;

/** A state whose constructor derives an ignored component from a stored one. */
public class Shop {
  public record Stock(long held, String regions, @JsonIgnore Pattern compiled) { // build 1
    public Stock { compiled = regions.isEmpty() ? null : Pattern.compile(regions); } // build 1
  public record Stock(long held, String regions) { // build 2
    Stock(long held, String regions, Pattern unused) { this(held, regions); } // build 2
    Pattern compiled() { return Pattern.compile(regions); } // build 2

    public record Reserve() implements Step<Stock> {
      public Stock apply(Stock s, Turn<Stock> turn) { return new Stock(s.held + 1, "EU|UK", null); }
      public Stock undo(Stock s, Turn<Stock> turn) { return new Stock(s.held - 1, s.regions, null); }
    }
  }

  static final Saga<String, String> SALE = Saga.of("sale", String.class, plan -> {
    plan.step("reserve", (sku, done) -> new Stock.Reserve().to(sku));
    return plan.awaitSignal("paid", String.class, Duration.ofHours(1));
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("stock", new Stock(0, "", null)).saga(SALE));
  }
}
