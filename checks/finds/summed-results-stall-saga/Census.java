import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.stream.IntStream;

/** After its point of no return, a saga counts the holders, pays each, and adds up what it paid. */
public class Census {
  public record Account(long cents) {
    public record Count(int holders) implements Command<Account, Integer> {
      public Reply<Account, Integer> apply(Account account, Turn<Account> turn) {
        return turn.reply(account, holders);
      }
    }

    public record Pay() implements Command<Account, Integer> {
      public Reply<Account, Integer> apply(Account account, Turn<Account> turn) {
        return turn.reply(new Account(account.cents + 1), 1);
      }
    }
  }

  public record Dividend(int holders) {}

  public static void main(String[] args) {
    Saga<Dividend, Integer> dividend = Saga.of("dividend", Dividend.class, plan -> {
      var holders = plan.pointOfNoReturn().finish("count", (in, done) -> new Account.Count(in.holders()).to("fund"));
      return plan.finishAll("pay", (in, done) ->
              IntStream.range(0, done.get(holders)).mapToObj(n -> new Account.Pay().to("h" + n)).toList())
          .map(paid -> paid.stream().mapToInt(cents -> cents).sum());
    });
    Skald.run(args, config -> App.named("dividends").object("account", new Account(0)).saga(dividend));
  }
}
