import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.List;

/** Build 2 migrates prices from euros to cents. Builds 3 and 4 do not copy the hidden list. */
public class Quotes {
  public record Price(long amount, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) List<String> notes) {
    public Price {
      notes = List.copyOf(notes); // build 1,2
    }
  }

  public record OldPrice(long amount, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) List<String> notes) {
    public OldPrice {
      notes = List.copyOf(notes); // build 1,2
    }
  }

  static final long EURO = 1; // build 1,3
  static final long EURO = 100; // build 2,4

  public record Desk(int asked) {
    public record Ask() implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        return new Desk(desk.asked + 1);
      }
    }
  }

  static <R> Saga<Long, R> giving(String name, R result) {
    return Saga.of(name, Long.class,
        plan -> plan.pointOfNoReturn().finish("ask", (input, done) -> new Desk.Ask().to("d")).map(none -> result));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("quotes").object("desk", new Desk(0))
        .migration(Price.class, OldPrice.class, old -> new Price(100 * old.amount, old.notes)) // build 2,4
        .saga(giving("quote", new Price(25 * EURO, List.of("vip")))));
  }
}
