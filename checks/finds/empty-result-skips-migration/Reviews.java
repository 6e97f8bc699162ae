import com.fasterxml.jackson.annotation.JsonInclude;
import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** Build 2 migrates a verdict from an optional objection to a flag. */
public class Reviews {
  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  public record Verdict(Optional<String> objection) {} // build 1
  public record Verdict(boolean approved) {} // build 2

  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  public record VerdictV1(Optional<String> objection) {}

  public record Desk() {
    @Exposed
    public record Judge() implements Command<Desk, Verdict> {
      public Reply<Desk, Verdict> apply(Desk desk, Turn<Desk> turn) {
        return turn.reply(desk, new Verdict(Optional.empty())); // build 1
        return turn.reply(desk, new Verdict(true)); // build 2
      }
    }

    @Exposed
    public record Collect() implements Command<Desk, List<Verdict>> {
      public Reply<Desk, List<Verdict>> apply(Desk desk, Turn<Desk> turn) {
        return turn.reply(desk, List.of());
      }
    }
  }

  static App app() {
    return App.named("reviews")
        .migration(Verdict.class, VerdictV1.class, old -> new Verdict(old.objection().isEmpty())) // build 2
        .object("desk", new Desk());
  }

  public static class Client {
    public static void main(String[] args) throws Refusal {
      try (SkaldClient skald = SkaldClient.connect(app(), List.of(URI.create(args[0])), args[1])) {
        System.out.println(skald.call(new Desk.Collect(), "d", "collect-1"));
      } catch (RuntimeException unread) {
        System.out.println(unread);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app());
  }
}
