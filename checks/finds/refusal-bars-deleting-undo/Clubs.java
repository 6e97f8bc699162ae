import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A sign-up makes a member in two steps. Each undo deletes what the saga made. */
public class Clubs {
  public record Member(long points) {
    @Exposed
    public record Spend(long points) implements Event<Member> {
      public Member apply(Member member, Turn<Member> turn) throws Refusal {
        if (member.points < points) throw new Refusal("too few points");
        return new Member(member.points - points);
      }
    }

    public record Grant(long points) implements Step<Member> {
      public Member apply(Member member, Turn<Member> turn) {
        return new Member(member.points + points);
      }

      public Member undo(Member member, Turn<Member> turn) {
        turn.delete();
        return member;
      }
    }
  }

  public static void main(String[] args) {
    Saga<String, Void> join = Saga.of("join", String.class, plan -> {
      plan.step("open", (member, done) -> new Member.Grant(100).to(member));
      plan.step("bonus", (member, done) -> new Member.Grant(10).to(member));
      return plan.awaitSignal("approval", Void.class, Duration.ofDays(1));
    });
    Skald.run(args, config -> App.named("clubs").object("member", new Member(0)).saga(join));
  }
}
