import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.ArrayList;
import java.util.List;

/** A payout credits 5,100 sellers, and the last 100 by cheque. Builds 2 and 3 write no more cheques, and 2 drops the handler. */
public class Shop {
  public record Run() {}

  public record Seller(boolean frozen, int paid) {
    public record Count() implements Command<Seller, Integer> {
      public Reply<Seller, Integer> apply(Seller seller, Turn<Seller> turn) {
        return turn.reply(seller, 5100);
      }
    }

    public record Debit() implements Step<Seller> {
      public Seller apply(Seller seller, Turn<Seller> turn) {
        return new Seller(false, seller.paid - 5100);
      }

      public Seller undo(Seller seller, Turn<Seller> turn) {
        return new Seller(false, seller.paid + 5100);
      }
    }

    @Exposed
    public record Freeze(boolean frozen) implements Event<Seller> {
      public Seller apply(Seller seller, Turn<Seller> turn) {
        return new Seller(frozen, seller.paid);
      }
    }

    public record Credit() implements Event<Seller> {
      public Seller apply(Seller seller, Turn<Seller> turn) throws Refusal {
        if (seller.frozen) throw new Refusal("the account is frozen");
        return new Seller(false, seller.paid + 1);
      }
    }

    public record Cheque() implements Event<Seller> { // build 1,3
      public Seller apply(Seller seller, Turn<Seller> turn) { // build 1,3
        return new Seller(false, seller.paid + 1); // build 1,3
      } // build 1,3
    } // build 1,3
  }

  static FinalWork<Void> payment(int seller) {
    if (seller >= 5000) return new Seller.Cheque().to("s" + seller); // build 1
    return new Seller.Credit().to("s" + seller);
  }

  public static void main(String[] args) {
    Saga<Run, Integer> payout = Saga.of("payout", Run.class, plan -> {
      plan.step("debit", (run, done) -> new Seller.Debit().to("house"));
      plan.pointOfNoReturn();
      var count = plan.finish("count", (run, done) -> new Seller.Count().to("house"));
      return plan.<Void>finishAll("pay", (run, done) -> {
        List<FinalWork<Void>> all = new ArrayList<>();
        for (int i = 0, n = done.get(count); i < n; i++) all.add(payment(i));
        return all;
      }).map(List::size);
    });
    Skald.run(args, config -> App.named("shop").object("seller", new Seller(false, 0)).saga(payout));
  }
}
