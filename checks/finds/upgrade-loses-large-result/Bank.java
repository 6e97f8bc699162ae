import com.fasterxml.jackson.annotation.JsonFormat;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.LocalDate;

/** A saga whose result is a document with a formatted date. It hides nothing, and nothing has a callback. */
public class Bank {
  public record Statement(@JsonFormat(pattern = "yyyy-MM-dd") LocalDate day, String document) {}

  public record Account() {
    public record Print(int size) implements Command<Account, Statement> {
      public Reply<Account, Statement> apply(Account account, Turn<Account> turn) {
        return turn.reply(account, new Statement(LocalDate.of(2026, 1, 31), "x".repeat(size)));
      }
    }
  }

  static final Saga<Integer, Statement> PRINT = Saga.<Integer, Statement>of("print", Integer.class,
      plan -> plan.pointOfNoReturn().finish("print", (size, done) -> new Account.Print(size).to("ada")))
      .returning(Statement.class);

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("bank").object("account", new Account()).saga(PRINT));
  }
}
