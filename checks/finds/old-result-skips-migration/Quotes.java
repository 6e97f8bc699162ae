import com.fasterxml.jackson.annotation.JsonFormat;
import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 migrates prices and fees from euros to cents. */
public class Quotes {
  public record Price(long amount) {}

  public record Fee(@JsonFormat(shape = JsonFormat.Shape.STRING) long amount) {}

  public record OldPrice(long amount) {}

  public record OldFee(long amount) {}

  public record Quote(String id, Price price) {}

  static final long EURO = 1; // build 1
  static final long EURO = 100; // build 2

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
        .migration(Price.class, OldPrice.class, old -> new Price(100 * old.amount)) // build 2
        .migration(Fee.class, OldFee.class, old -> new Fee(100 * old.amount)) // build 2
        .saga(giving("quote", new Quote("q", new Price(25 * EURO))))
        .saga(giving("fee", new Fee(25 * EURO))));
  }
}
