import com.fasterxml.jackson.annotation.JsonFormat;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.LocalDate;

/** Build 2 migrates a bill from euros to cents. The old type reads what is stored, which no format affects. */
public class Bills {
  public record Bill(@JsonFormat(pattern = "dd.MM.yyyy") LocalDate day, long amount) {} // build 1
  public record Bill(@JsonFormat(pattern = "dd.MM.yyyy") LocalDate day, long amount, String unit) {} // build 2,3

  public record InEuros(LocalDate day, long amount) {} // build 2
  public record InEuros(@JsonFormat(pattern = "dd.MM.yyyy") LocalDate day, long amount) {} // build 3

  public record Till() {
    public record Close() implements Command<Till, Bill> {
      public Reply<Till, Bill> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, new Bill(LocalDate.of(2026, 1, 31), 25)); // build 1
        return turn.reply(till, new Bill(LocalDate.of(2026, 1, 31), 2500, "cents")); // build 2,3
      }
    }
  }

  public static void main(String[] args) {
    Saga<String, Bill> bill = Saga.of("bill", String.class,
        plan -> plan.pointOfNoReturn().finish("close", (till, done) -> new Till.Close().to(till)));
    Skald.run(args, config -> App.named("bills").object("till", new Till())
        .migration(Bill.class, InEuros.class, old -> new Bill(old.day(), 100 * old.amount(), "cents")) // build 2,3
        .saga(bill.returning(Bill.class)));
  }
}
