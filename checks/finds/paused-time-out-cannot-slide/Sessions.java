import dev.skald.api.*;
import dev.skald.node.Skald;

/** A session is deleted 4 s after it was last used. */
public class Sessions {
  public record Session(int uses) {
    @Exposed
    public record Use() implements Event<Session> {
      public Session apply(Session session, Turn<Session> turn) {
        turn.schedule("idle", turn.now().plusSeconds(4), new Expire());
        return new Session(session.uses + 1);
      }
    }

    public record Expire() implements Event<Session> {
      public Session apply(Session session, Turn<Session> turn) {
        turn.delete();
        return session;
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("sessions").object("session", new Session(0)));
  }
}
