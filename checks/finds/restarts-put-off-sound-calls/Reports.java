import dev.skald.api.*;
import dev.skald.node.Skald;
import java.nio.file.*;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A saga's one step is a sound query that blocks for 8 s, within the default time-out. */
public class Reports {
  public record Database(String log) {
    public record Export() implements ExternalStep<Database, Integer> {
      public CompletionStage<Integer> run(Database database, Attempt attempt) {
        return attempt.blocking(() -> {
          Files.writeString(Path.of(database.log), "x", StandardOpenOption.APPEND);
          Thread.sleep(8000);
          return 1;
        });
      }

      public CompletionStage<?> undo(Database database, Integer result, Attempt attempt) {
        return attempt.blocking(() -> 0);
      }
    }
  }

  public record Report() {}

  public static void main(String[] args) {
    Saga<Report, Integer> report = Saga.of("report", Report.class, plan ->
        plan.deadline(Duration.ofMinutes(5)).step("export", (in, done) -> new Database.Export()));
    Skald.run(args, config -> App.named("reports").saga(report)
        .service(Service.of("database", Database.class, new Database(System.getProperty("log"))).withKeyLifetime(Duration.ofHours(3))));
  }
}
