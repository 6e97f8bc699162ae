import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** A saga whose remote step gives one of a sealed interface's records. */
public class Gifts {
  public record Vouchers(URI endpoint, String secret) implements RemoteService {
    public record Issue(String buyer) implements RemoteStep<Box> {}

    public record Box(Gift gift) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
    public sealed interface Gift {}

    public record Card(Voucher voucher) implements Gift {}

    public record Voucher(String voucherCode) {}
  }

  static final Saga<Vouchers.Issue, Vouchers.Box> GIFT = Saga.of("gift", Vouchers.Issue.class, plan ->
      plan.deadline(Duration.ofSeconds(5)).step("issue", (gift, done) -> gift));

  public static void main(String[] args) {
    Skald.run(args, config -> {
      Vouchers vouchers = new Vouchers(URI.create(config.app("vouchers")), "c2Vj".repeat(11));
      return App.named("gifts").service(RemoteService.of("vouchers", Vouchers.class, vouchers)).saga(GIFT);
    });
  }
}
