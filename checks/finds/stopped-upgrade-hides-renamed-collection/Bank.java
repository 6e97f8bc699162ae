import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 renames the wallet's collection. */
public class Bank {
  public record Voucher(long cents) {}

  public record Wallet(long count) {
    static final Keyed<Voucher> VOUCHERS = new Keyed<>("vouchers", Voucher.class); // build 1
    static final Keyed<Voucher> VOUCHERS = new Keyed<>("coupons", Voucher.class); // build 2

    @Exposed
    public record Give(long cents) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        turn.put(VOUCHERS, "v" + old.count, new Voucher(cents));
        return new Wallet(old.count + 1);
      }
    }

    @Exposed
    public record Worth() implements Query<Wallet, Long> {
      public Long read(Wallet wallet, View view) {
        return view.page(VOUCHERS, "", 100).stream().mapToLong(entry -> entry.getValue().cents()).sum();
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("bank").object("wallet", new Wallet(0)));
  }
}
