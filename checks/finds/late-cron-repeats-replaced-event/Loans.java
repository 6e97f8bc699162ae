import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.ZoneOffset;

/** Each instalment of a loan replaces its own cron with one for the next instalment. */
public class Loans {
  static final Recurrence EACH_MINUTE = Recurrence.cron("* * * * *", ZoneOffset.UTC);

  public record Loan(String billed) {
    @Exposed
    public record Begin() implements Event<Loan> {
      public Loan apply(Loan loan, Turn<Loan> turn) {
        turn.schedule("bill", EACH_MINUTE, new Instalment(1));
        return loan;
      }
    }

    public record Instalment(int number) implements Event<Loan> {
      public Loan apply(Loan loan, Turn<Loan> turn) {
        turn.schedule("bill", EACH_MINUTE, new Instalment(number + 1));
        return new Loan(loan.billed + " " + number);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("loans").object("loan", new Loan("")));
  }
}
