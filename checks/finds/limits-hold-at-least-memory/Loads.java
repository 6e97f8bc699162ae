import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Each kind of work makes values of 1 MB that don't compress, as many as one turn may. */
public class Loads {
  static String noise(int length) {
    byte[] bytes = new byte[length / 4 * 3];
    ThreadLocalRandom.current().nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes);
  }

  static String anyBox() {
    return "b" + ThreadLocalRandom.current().nextInt(200);
  }

  public record Post(String url) {
    public record Send(String text) implements HttpAction<Post, Integer> {
      public Http.Request request(Post post, Attempt attempt) {
        return Http.post(URI.create(post.url), text.getBytes());
      }

      public Integer read(Http.Response answer) {
        return answer.status();
      }
    }
  }

  public record Box(long sent, long received, String text) {
    @Exposed
    public record Work(String kind, String text) implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) {
        int sent = 0;
        for (int i = 0; i < 4; i++) {
          switch (kind) {
            case "events" -> { turn.send(new Take(noise(1_000_000)), anyBox()); sent++; }
            case "schedules" -> { turn.schedule(noise(12), turn.now().plusSeconds(5), new Take(noise(1_000_000))); sent++; }
            case "calls" -> turn.call(new Post.Send(noise(1_000_000)));
            case "slow" -> java.util.concurrent.locks.LockSupport.parkNanos(25_000_000);
            default -> {}
          }
        }
        return new Box(box.sent + sent, box.received, kind.equals("states") ? noise(1_000_000) : "");
      }
    }

    public record Take(String text) implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) {
        return new Box(box.sent, box.received + 1, box.text);
      }
    }

    public record Hold(String text) implements Step<Box> {
      public Box apply(Box box, Turn<Box> turn) {
        return box;
      }

      public Box undo(Box box, Turn<Box> turn) {
        return box;
      }
    }
  }

  static final Saga<Box.Work, Integer> SPREAD = Saga.of("spread", Box.Work.class, plan -> plan.deadline(Duration.ofHours(1))
      .all("hold", (work, done) -> IntStream.range(0, work.kind().equals("steps") ? 3 : 4).mapToObj(i -> new Box.Hold(work.text()).to(anyBox())).toList())
      .map(all -> all.size()));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("loads").object("box", new Box(0, 0, "")).saga(SPREAD)
        .service(Service.of("post", Post.class, new Post(System.getProperty("post"))).withKeyLifetime(Duration.ofHours(3))));
  }
}
