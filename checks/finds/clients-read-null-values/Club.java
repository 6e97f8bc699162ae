import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers with null in the ways that ordinary Java does. */
public class Club {
  public record Seats(List<@Nullable String> taken) {}

  public record Member(String email, long visits) {
    @Exposed
    public record Visit() implements Command<Member, @Nullable String> {
      public Reply<Member, @Nullable String> apply(Member old, Turn<Member> turn) {
        return turn.reply(new Member(old.email, old.visits + 1), old.email);
      }
    }

    @Exposed
    public record Table() implements Query<Member, Seats> {
      public Seats read(Member member, View view) {
        return new Seats(Arrays.asList("ann", null));
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("club").object("member", new Member(null, 0)));
  }
}
