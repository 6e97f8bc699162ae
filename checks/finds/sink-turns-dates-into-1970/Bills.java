import com.fasterxml.jackson.annotation.JsonFormat;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.Date;

/** A wallet that keeps the day on which its bill is due. */
public class Bills {
  public record Wallet(String due) {
    @Exposed
    public record Bill(
        @JsonFormat(pattern = "yyyy-MM-dd") // build 1
        Date due) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(due.toInstant().toString());
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("bills").object("wallet", new Wallet("")));
  }
}
