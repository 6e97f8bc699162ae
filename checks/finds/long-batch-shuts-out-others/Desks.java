import dev.skald.api.*;
import dev.skald.client.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Desks whose one handler takes as long as it is told to. */
public class Desks {
  public record Desk(long done) {
    @Exposed
    public record Work(int millis) implements Event<Desk> {
      public Desk apply(Desk old, Turn<Desk> turn) {
        for (long end = System.nanoTime() + millis * 1_000_000L; System.nanoTime() < end; ) {
          Thread.onSpinWait();
        }
        return new Desk(old.done + 1);
      }
    }
  }

  static App app() {
    return App.named("desks").object("desk", new Desk(0));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app());
  }

  /** Usage: TOKEN OPEN URL... Sends 4,000 events to one desk, with at most OPEN unanswered. */
  public static class Importer {
    public static void main(String[] args) throws Exception {
      List<URI> nodes = Arrays.stream(args).skip(2).map(URI::create).toList();
      Semaphore room = new Semaphore(Integer.parseInt(args[1]));
      try (SkaldClient skald = SkaldClient.connect(app(), nodes, args[0])) {
        skald.send(new Desk.Work(0), "hot");
        System.out.println("begun");
        for (int i = 0; i < 4000; i++) {
          room.acquire();
          skald.async().send(new Desk.Work(4), "hot").whenComplete((none, e) -> room.release());
        }
      }
    }
  }
}
