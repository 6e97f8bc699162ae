package dev.skald.core.rehearsal;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Plan;
import dev.skald.api.Refusal;
import dev.skald.api.Result;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.json.Json;
import dev.skald.core.request.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** The application that is rehearsed. The real one's code must run only on real requests. */
final class Script {
  private static final int WAIT_MILLIS = 1000;

  public record Tally(long count) {

    public record Add(long amount) implements Step<Tally> {
      @Override
      public Tally apply(Tally tally, Turn<Tally> turn) throws Refusal {
        if (amount == 0) {
          throw new Refusal("there is nothing to add");
        }
        return new Tally(tally.count + amount);
      }

      @Override
      public Tally undo(Tally tally, Turn<Tally> turn) {
        return new Tally(tally.count - amount);
      }
    }
  }

  public record Wall() {

    public record Shout(String word) implements Action<Wall, String> {
      @Override
      public CompletionStage<String> run(Wall wall, Attempt attempt) {
        return CompletableFuture.completedFuture(word + attempt.idempotencyKey());
      }
    }
  }

  public record Errand(List<String> keys, long amount) {}

  private Script() {}

  static App app() {
    return App.named("rehearsal")
        .object("tally", new Tally(0))
        .saga(Saga.of("errand", Errand.class, Script::plan))
        .service(Service.of("wall", Wall.class, new Wall()));
  }

  private static Result<String> plan(Plan<Errand> plan) {
    plan.all("each", (errand, done) -> errand.keys.stream().map(new Tally.Add(1)::to).toList());
    plan.step("sum", (errand, done) -> new Tally.Add(errand.amount).to("sum" + done.id()));
    plan.pointOfNoReturn();
    return plan.action("shout", (errand, done) -> new Wall.Shout(done.id()));
  }

  /** One saga in ten is undone. */
  static Request saga(int number) {
    Errand errand = new Errand(List.of("a" + number % 97, "b" + number), number % 10);
    return Request.start("errand", "e" + number, Json.write(errand), WAIT_MILLIS);
  }

  static Request read(int number) {
    return Request.read("tally", "a" + number % 97);
  }
}
