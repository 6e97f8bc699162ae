import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.*;
import org.jspecify.annotations.Nullable;

/** Build 2 adds fields everywhere, which build 1 can keep or which stay empty. Build 3 adds two that it can't keep. Build 4 migrates euros to cents. */
public class Bank {
  public record Entry(String id, Unknown rest) { // build 1,3,4
    static Entry of(String id) { return new Entry(id, Unknown.NONE); } // build 1,3,4
  } // build 1,3,4
  public record Entry(String id, @Added("\"\"") String mark, Unknown rest) { // build 2
    static Entry of(String id) { return new Entry(id, "mark-" + id, Unknown.NONE); } // build 2
  } // build 2

  public record Last(String id) { static Last of(String id) { return new Last(id); } } // build 1,2,4
  public record Last(String id, @Added("0") int length) { static Last of(String id) { return new Last(id, id.length()); } } // build 3

  public record Receipt(long euros) { long cents() { return 100 * euros; } static Receipt of(long cents) { return new Receipt(cents / 100); } } // build 1
  public record Receipt(long euros, @Nullable String bank) { long cents() { return 100 * euros; } static Receipt of(long cents) { return new Receipt(cents / 100, null); } } // build 2
  public record Receipt(long euros, String bank) { long cents() { return 100 * euros; } static Receipt of(long cents) { return new Receipt(cents / 100, "b"); } } // build 3
  public record Receipt(long cents) { static Receipt of(long cents) { return new Receipt(cents); } } // build 4

  public record Transfer(String from, String to, long euros, boolean fail) { long cents() { return 100 * euros; } } // build 1,3
  public record Transfer(String from, String to, long euros, boolean fail, @Nullable String memo) { long cents() { return 100 * euros; } } // build 2
  public record Transfer(String from, String to, long cents, boolean fail) {} // build 4

  public record Account(long euros, List<Entry> entries, List<Last> last) { // build 1,3
    static final Account NEW = new Account(0, List.of(), List.of()); // build 1,3
    Account with(long cents, List<Entry> all, Last one) { return new Account(euros + cents / 100, all, List.of(one)); } // build 1,3
  public record Account(long euros, List<Entry> entries, List<Last> last, long marked) { // build 2
    static final Account NEW = new Account(0, List.of(), List.of(), 0); // build 2
    Account with(long cents, List<Entry> all, Last one) { return new Account(euros + cents / 100, all, List.of(one), marked + 1); } // build 2
  public record Account(long cents, List<Entry> entries, List<Last> last) { // build 4
    static final Account NEW = new Account(0, List.of(), List.of()); // build 4
    Account with(long more, List<Entry> all, Last one) { return new Account(cents + more, all, List.of(one)); } // build 4

    Account book(String id, long amount) {
      List<Entry> all = new ArrayList<>(entries);
      all.add(Entry.of(id));
      return with(amount, all, Last.of(id));
    }

    public record Move(String id, long euros) implements StepWithResult<Account, Receipt> { // build 1,2,3
      long cents() { return 100 * euros; } // build 1,2,3
      static Move of(String id, long cents) { return new Move(id, cents / 100); } // build 1,2,3
    public record Move(String id, long cents) implements StepWithResult<Account, Receipt> { // build 4
      static Move of(String id, long cents) { return new Move(id, cents); } // build 4
      public Reply<Account, Receipt> apply(Account account, Turn<Account> turn) { return turn.reply(account.book(id, cents()), Receipt.of(cents())); }
      public Account undo(Account account, Receipt receipt, Turn<Account> turn) { return account.book(id, -receipt.cents()); }
    }
  }

  public record OldAccount(long euros, List<Entry> entries, List<Last> last) {}
  public record OldMove(String id, long euros) {}
  public record OldReceipt(long euros) {}
  public record OldTransfer(String from, String to, long euros, boolean fail) {}
  public record Go() {}

  static final Saga<Transfer, Receipt> TRANSFER = Saga.of("transfer", Transfer.class, plan -> {
    var taken = plan.step("take", (transfer, done) -> Account.Move.of(done.id(), -transfer.cents()).to(transfer.from()));
    plan.awaitSignalOrContinue("pause", Go.class, Duration.ofSeconds(3));
    var given = plan.step("give", (transfer, done) -> Account.Move.of(done.id(), -done.get(taken).cents()).to(transfer.to()));
    plan.require("sound", (transfer, done) -> !transfer.fail(), "asked to fail");
    return given;
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("bank").saga(TRANSFER)
        .object("account", Account.NEW) // build 1,2,3
        .object(ObjectType.of("account", Account.NEW).withMigration(new OldAccount(0, List.of(), List.of()), old -> new Account(100 * old.euros(), old.entries(), old.last()))) // build 4
        .migration(Account.Move.class, OldMove.class, old -> new Account.Move(old.id(), 100 * old.euros())) // build 4
        .migration(Receipt.class, OldReceipt.class, old -> new Receipt(100 * old.euros())) // build 4
        .migration(Transfer.class, OldTransfer.class, old -> new Transfer(old.from(), old.to(), 100 * old.euros(), old.fail())) // build 4
    );
  }
}
