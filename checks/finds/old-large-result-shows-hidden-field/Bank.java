import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

public class Bank {
  public record Card(String picture, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) int pin) {}

  static final Saga<Integer, Card> ISSUE = Saga.of("issue", Integer.class,
      plan -> plan.awaitSignal("size", Integer.class, Duration.ofMinutes(1)).map(size -> new Card("x".repeat(size), 1234)));

  public record Holder() {
    @Exposed
    public record Apply() implements Event<Holder> {
      public Holder apply(Holder holder, Turn<Holder> turn) {
        turn.start(ISSUE, turn.key(), 0, new Issued());
        return holder;
      }
    }

    public record Issued() implements Callback<Holder, Card> {
      public Holder apply(Holder holder, Outcome<Card> outcome, Turn<Holder> turn) {
        return holder;
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("bank").object("holder", new Holder()).saga(ISSUE)); // build 1
    Skald.run(args, config -> App.named("bank").object("holder", new Holder()).saga(ISSUE.returning(Card.class))); // build 2
  }
}
