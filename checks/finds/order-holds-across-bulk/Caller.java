import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.List;

/** Senders that mix live turns, wide turns and schedules, with events, starts, signals and cancels in each. */
public class Caller {
  static final Keyed<Long> NUMBERS = new Keyed<>("numbers", Long.class);

  /** {@code open} counts what it has sent, less what it has received. */
  public record Post(long open, long sent, String fault) {
    static long next(Turn<Post> turn, String name) {
      long number = turn.get(NUMBERS, name).orElse(0L) + 1;
      turn.put(NUMBERS, name, number);
      return number;
    }

    Post noting(int change, boolean right, String wrong) {
      return new Post(open + change, sent + Math.max(0, change), right || !fault.isEmpty() ? fault : wrong);
    }

    @Exposed
    public record Send(int events, int sagas, int later) implements Event<Post> {
      public Post apply(Post post, Turn<Post> turn) {
        if (later > 0) {
          turn.schedule("s" + next(turn, "schedule"), turn.now().plusMillis(later), new Send(events, sagas, 0));
          return post;
        }
        for (int i = 0; i < events; i++) {
          String to = "p" + i % 12;
          turn.send(new Note(turn.key(), next(turn, "to " + to)), to);
        }
        int steered = 0;
        for (int i = 0; i < sagas; i++) {
          long number = next(turn, "saga");
          String last = turn.key() + "-" + (number - 1);
          if (number % 3 == 0) turn.cancel(ERRAND, last, new Steered(last));
          else if (number > 1) turn.signal(ERRAND, last, "go", new Go(), new Steered(last));
          steered += number > 1 ? 1 : 0;
          turn.start(ERRAND, turn.key() + "-" + number, new Errand("p" + number % 12));
        }
        return post.noting(events + steered, true, "");
      }
    }

    public record Note(String from, long number) implements Event<Post> {
      public Post apply(Post post, Turn<Post> turn) {
        return post.noting(-1, next(turn, "from " + from) == number, this + " is out of order");
      }
    }

    public record Steered(String id) implements Callback<Post, Void> {
      public Post apply(Post post, Outcome<Void> outcome, Turn<Post> turn) {
        return post.noting(-1, outcome instanceof Outcome.Done<Void>, this + " got " + outcome);
      }
    }

    public record Mark(String saga, long number) implements Step<Post> {
      public Post apply(Post post, Turn<Post> turn) {
        return post.noting(0, next(turn, "step " + saga) == number, this + " is out of order");
      }

      public Post undo(Post post, Turn<Post> turn) {
        boolean latest = turn.get(NUMBERS, "step " + saga).orElse(0L) == number;
        turn.put(NUMBERS, "step " + saga, number - 1);
        return post.noting(0, latest, this + " is undone out of order");
      }
    }
  }

  public record Go() {}

  public record Errand(String post) {}

  static final Saga<Errand, Void> ERRAND = Saga.of("errand", Errand.class, plan -> {
    plan.deadline(Duration.ofHours(1));
    plan.all("first", (errand, done) -> List.of(
        new Post.Mark(done.id(), 1).to(errand.post()), new Post.Mark(done.id(), 2).to(errand.post())));
    plan.awaitSignal("go", Go.class, Duration.ofHours(1));
    return plan.step("last", (errand, done) -> new Post.Mark(done.id(), 3).to(errand.post()));
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("caller").object("post", new Post(0, 0, "")).saga(ERRAND));
  }
}
