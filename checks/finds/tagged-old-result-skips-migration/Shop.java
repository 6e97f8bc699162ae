import com.fasterxml.jackson.annotation.*;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.List;

/** Build 2 takes amounts from euros to cents. Each answer has a name that the old type lacks. */
public class Shop {
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = Paid.class, name = "paid"))
  public sealed interface Outcome {}

  public record Paid(long amount) implements Outcome {}

  public record Line(long amount) {
    @JsonProperty
    public boolean free() {
      return amount == 0;
    }
  }

  public record Bill(List<Line> lines) {}

  public record Euros(long amount) {}

  public record OldBill(List<Euros> lines) {}

  public record Till() {
    @Exposed
    public record Pay() implements Command<Till, Outcome> {
      public Reply<Till, Outcome> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Paid(25));
      }
    }

    @Exposed
    public record Charge() implements Command<Till, Bill> {
      public Reply<Till, Bill> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Bill(List.of(new Line(25))));
      }
    }
  }

  static Bill inCents(OldBill old) {
    return new Bill(old.lines.stream().map(line -> new Line(100 * line.amount)).toList());
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("till", new Till())
        .migration(Paid.class, Euros.class, old -> new Paid(100 * old.amount)) // build 2
        .migration(Bill.class, OldBill.class, Shop::inCents) // build 2
    );
  }
}
