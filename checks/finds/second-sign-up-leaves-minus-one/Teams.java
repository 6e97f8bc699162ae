import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A sign-up adds a seat, and opens the team. Undoing that deletes it. */
public class Teams {
  public record SignUp(String team, String plan) {}

  public record Team(int seats, boolean open) {
    public record AddSeat() implements Step<Team> {
      public Team apply(Team team, Turn<Team> turn) {
        return new Team(team.seats + 1, team.open);
      }

      public Team undo(Team team, Turn<Team> turn) {
        return new Team(team.seats - 1, team.open);
      }
    }

    public record Open(String plan) implements Step<Team> {
      public Team apply(Team team, Turn<Team> turn) throws Refusal {
        if (!plan.equals("monthly")) throw new Refusal("no such plan");
        return new Team(team.seats, true);
      }

      public Team undo(Team team, Turn<Team> turn) {
        turn.delete();
        return team;
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("teams").object("team", new Team(0, false)).saga(Saga.of("sign-up", SignUp.class, plan -> {
      plan.step("seat", (signUp, done) -> new Team.AddSeat().to(signUp.team()));
      plan.step("open", (signUp, done) -> new Team.Open(signUp.plan()).to(signUp.team()));
      return plan.awaitSignal("confirm", String.class, Duration.ofDays(1));
    })));
  }
}
