import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** A report is refreshed every two seconds, by a handler that takes 40 ms. */
public class Reports {
  public record Report(long due, int notes) {
    @Exposed
    public record Start() implements Event<Report> {
      public Report apply(Report report, Turn<Report> turn) {
        turn.schedule("refresh", Recurrence.every(Duration.ofSeconds(2)), new Refresh());
        return report;
      }
    }

    @Exposed
    public record Note() implements Event<Report> {
      public Report apply(Report report, Turn<Report> turn) {
        return new Report(report.due, report.notes + 1);
      }
    }

    public record Refresh() implements Event<Report> {
      public Report apply(Report report, Turn<Report> turn) {
        LockSupport.parkNanos(40_000_000);
        return new Report(turn.dueAt().toEpochMilli(), report.notes);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("reports").object("report", new Report(0, 0)));
  }
}
