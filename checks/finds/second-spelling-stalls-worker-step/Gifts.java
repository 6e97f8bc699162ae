import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** A saga whose remote step issues a voucher. */
public class Gifts {
  public record Vouchers(URI endpoint, String secret) implements RemoteService {
    public record Issue(String buyer) implements RemoteStep<Voucher> {}

    public record Voucher(String voucherCode) {}
  }

  static final Saga<Vouchers.Issue, Vouchers.Voucher> GIFT = Saga.of("gift", Vouchers.Issue.class, plan ->
      plan.deadline(Duration.ofSeconds(5)).step("issue", (gift, done) -> gift));

  public static void main(String[] args) {
    Skald.run(args, config -> {
      Vouchers vouchers = new Vouchers(URI.create(config.app("vouchers")), "c2Vj".repeat(11));
      return App.named("gifts").service(RemoteService.of("vouchers", Vouchers.class, vouchers)).saga(GIFT);
    });
  }
}
