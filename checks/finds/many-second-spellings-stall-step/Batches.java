import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** A saga whose remote step issues a batch of vouchers. */
public class Batches {
  public record Vouchers(URI endpoint, String secret) implements RemoteService {
    public record Issue(int count) implements RemoteStep<Batch> {}

    public record Batch(List<Voucher> vouchers) {}

    public record Voucher(String voucherCode, long faceValue, int daysLeft) {}
  }

  static final Saga<Vouchers.Issue, Vouchers.Batch> BATCH = Saga.of("batch", Vouchers.Issue.class, plan ->
      plan.deadline(Duration.ofSeconds(10)).step("issue", (batch, done) -> batch));

  public static void main(String[] args) {
    Skald.run(args, config -> {
      Vouchers vouchers = new Vouchers(URI.create(config.app("vouchers")), "c2Vj".repeat(11));
      return App.named("batches").service(RemoteService.of("vouchers", Vouchers.class, vouchers)).saga(BATCH);
    });
  }
}
