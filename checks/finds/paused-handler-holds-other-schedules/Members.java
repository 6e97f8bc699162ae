import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A member is reminded of an offer until that lapses. Apart from that, a pass expires. */
public class Members {
  public record Member(boolean expired) {
    @Exposed
    public record Join(boolean offerLapses) implements Event<Member> {
      public Member apply(Member member, Turn<Member> turn) {
        turn.schedule("remind", turn.now().plusSeconds(1), new Remind());
        if (offerLapses) {
          turn.schedule("lapse", turn.now().plusSeconds(2), new Lapse());
        }
        turn.schedule("expire", turn.now().plusSeconds(4), new Expire());
        return member;
      }
    }

    public record Remind() implements Event<Member> {
      public Member apply(Member member, Turn<Member> turn) {
        return member;
      }
    }

    @Exposed
    public record Lapse() implements Event<Member> {
      public Member apply(Member member, Turn<Member> turn) {
        turn.cancel("remind");
        return member;
      }
    }

    public record Expire() implements Event<Member> {
      public Member apply(Member member, Turn<Member> turn) {
        return new Member(true);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("members").object("member", new Member(false)));
  }
}
