import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.List;

/** In build 1, an undo deletes a member whom it leaves with no points. In build 2 it sends an event that does. */
public class Clubs {
  static final Keyed<Boolean> MARKS = new Keyed<>("marks", Boolean.class);

  public record Member(long points) {
    @Exposed
    public record Give(long points) implements Event<Member> {
      public Member apply(Member member, Turn<Member> turn) {
        turn.put(MARKS, "known", true);
        return new Member(member.points + points);
      }
    }

    @Exposed
    public record Exists() implements Query<Member, Boolean> {
      public Boolean read(Member member, View view) {
        return view.get(MARKS, "known").isPresent();
      }
    }

    public record Add(long points) implements Step<Member> {
      public Member apply(Member member, Turn<Member> turn) {
        return new Give(points).apply(member, turn);
      }

      public Member undo(Member member, Turn<Member> turn) {
        if (member.points == points) { turn.delete(); return member; } // build 1
        turn.send(new DeleteIfEmpty(), turn.key()); // build 2
        return new Member(member.points - points);
      }
    }

    public record DeleteIfEmpty() implements Event<Member> {
      public Member apply(Member member, Turn<Member> turn) {
        if (member.points == 0) {
          turn.delete();
        }
        return member;
      }
    }
  }

  public record Change(String member, long first, List<Long> then) {}

  public static void main(String[] args) {
    Saga<Change, Void> change = Saga.of("change", Change.class, plan -> {
      plan.step("first", (in, done) -> new Member.Add(in.first()).to(in.member()));
      plan.all("then", (in, done) -> in.then().stream().map(points -> new Member.Add(points).to(in.member())).toList());
      return plan.awaitSignal("approval", Void.class, Duration.ofDays(1));
    });
    Skald.run(args, config -> App.named("clubs").object("member", new Member(0)).saga(change));
  }
}
