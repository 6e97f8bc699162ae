import com.fasterxml.jackson.annotation.*;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.Optional;

/** A saga whose remote step issues a voucher, which may have a document's `_id` beside its own `id`. */
public class Gifts {
  public record Vouchers(URI endpoint, String secret) implements RemoteService {
    public record Issue(String buyer) implements RemoteStep<Voucher> {}

    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Voucher(String id, @JsonProperty("_id") Optional<String> document) {}
  }

  static final Saga<Vouchers.Issue, Vouchers.Voucher> GIFT =
      Saga.of("gift", Vouchers.Issue.class, plan -> plan.step("issue", (gift, done) -> gift));

  public static void main(String[] args) {
    Skald.run(args, config -> {
      Vouchers vouchers = new Vouchers(URI.create(config.app("vouchers")), "c2Vj".repeat(11));
      return App.named("gifts").service(RemoteService.of("vouchers", Vouchers.class, vouchers)).saga(GIFT);
    });
  }
}
