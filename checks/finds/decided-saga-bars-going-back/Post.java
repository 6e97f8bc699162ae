import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** An order is shipped, and then waits for a review. Build 2 adds a handler, which nobody uses. */
public class Post {
  public record Parcel(int shipped) {
    public record Ship() implements Event<Parcel> {
      public Parcel apply(Parcel parcel, Turn<Parcel> turn) {
        return new Parcel(parcel.shipped + 1);
      }
    }

    public record Recall() implements Event<Parcel> { // build 2
      public Parcel apply(Parcel parcel, Turn<Parcel> turn) { // build 2
        return new Parcel(0); // build 2
      } // build 2
    } // build 2
  }

  static final Saga<String, String> ORDER = Saga.of("order", String.class, plan -> {
    plan.pointOfNoReturn();
    plan.finish("ship", (item, done) -> new Parcel.Ship().to(done.id()));
    return plan.awaitSignalOrContinue("review", String.class, Duration.ofDays(7)).map(review -> review.orElse(""));
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("post").object("parcel", new Parcel(0)).saga(ORDER));
  }
}
