import dev.skald.api.*;
import dev.skald.node.Skald;

/** Each use renews a short time-out. A session counts the time-outs that were dropped while due, or fired out of turn. */
public class Sessions {
  static final int MILLIS = 100;

  public record Session(long due, long time, int uses, int expiries, int faults) {
    @Exposed
    public record Use(long sent) implements Event<Session> {
      public Session apply(Session session, Turn<Session> turn) {
        long now = turn.now().toEpochMilli();
        turn.schedule("idle", turn.now().plusMillis(MILLIS), new Expire(session.uses + 1));
        boolean sound = (session.due == 0 || session.due > now) && now >= Math.max(sent, session.time);
        return new Session(now + MILLIS, now, session.uses + 1, session.expiries, session.faults + (sound ? 0 : 1));
      }
    }

    public record Expire(int use) implements Event<Session> {
      public Session apply(Session session, Turn<Session> turn) {
        // All nodes share this machine's clock.
        boolean sound = use == session.uses && System.currentTimeMillis() >= session.due;
        return new Session(0, session.time, session.uses, session.expiries + 1, session.faults + (sound ? 0 : 1));
      }
    }

    @Exposed
    public record Relay(String to) implements Event<Session> {
      public Session apply(Session session, Turn<Session> turn) {
        turn.send(new Use(turn.now().toEpochMilli()), to);
        return session;
      }
    }

    public record Visit() implements Step<Session> {
      public Session apply(Session session, Turn<Session> turn) {
        return new Use(0).apply(session, turn);
      }

      public Session undo(Session session, Turn<Session> turn) {
        return new Use(0).apply(session, turn);
      }
    }
  }

  public static void main(String[] args) {
    Saga<String, Void> visit = Saga.of("visit", String.class, plan -> {
      var step = plan.step("visit", (key, done) -> new Session.Visit().to(key));
      plan.require("never", (key, done) -> false, "it must be undone");
      return step;
    });
    Skald.run(args, config -> App.named("sessions").object("session", new Session(0, 0, 0, 0, 0)).saga(visit));
  }
}
