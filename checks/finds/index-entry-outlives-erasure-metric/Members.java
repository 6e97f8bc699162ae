import dev.skald.api.*;
import dev.skald.node.Skald;

public class Members {
  public record Member(String town) {
    @Exposed
    public record Move(String town) implements Event<Member> {
      public Member apply(Member member, Turn<Member> turn) {
        return new Member(town);
      }
    }

    @Exposed
    public record Forget() implements Event<Member> {
      public Member apply(Member member, Turn<Member> turn) {
        turn.delete();
        return member;
      }
    }
  }

  public static void main(String[] args) {
    Index<Member> towns = Index.of(Member.class, "towns").by("town");
    Skald.run(args, config -> App.named("members").object("member", new Member("")).index(towns));
  }
}
