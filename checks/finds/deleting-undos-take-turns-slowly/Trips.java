import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.stream.IntStream;

/** Each child adds a traveller to a group's draft. If any is undone, the draft is to go. */
public class Trips {
  public record Draft(String title, int travellers) {
    @Exposed
    public record Name(String title) implements Event<Draft> {
      public Draft apply(Draft draft, Turn<Draft> turn) {
        return new Draft(title, draft.travellers);
      }
    }

    public record Join() implements Step<Draft> {
      public Draft apply(Draft draft, Turn<Draft> turn) {
        return new Draft(draft.title, draft.travellers + 1);
      }

      public Draft undo(Draft draft, Turn<Draft> turn) {
        turn.delete();
        return new Draft(draft.title, draft.travellers - 1);
      }
    }
  }

  static final Saga<String, Void> JOIN =
      Saga.of("join", String.class, plan -> plan.step("join", (name, done) -> new Draft.Join().to("d")));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("trips").object("draft", new Draft("", 0)).saga(JOIN).saga(Saga.of("trip", Integer.class, plan -> {
      plan.children("travellers", JOIN, (size, done) -> IntStream.range(0, size).mapToObj(n -> "t" + n).toList(), name -> name);
      return plan.awaitSignal("confirm", String.class, Duration.ofDays(1));
    })));
  }
}
