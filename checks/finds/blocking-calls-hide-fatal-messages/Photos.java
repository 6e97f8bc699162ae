import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** Rendering ends the process, as a crash in native code does. Archiving is sound, and blocks for a second. */
public class Photos {
  public record Database() {
    public record Insert() implements Action<Database, Integer> {
      public CompletionStage<Integer> run(Database database, Attempt attempt) {
        return attempt.blocking(() -> {
          Thread.sleep(1000);
          return 1;
        });
      }
    }
  }

  public record Photo(int archived) {
    @Exposed
    public record Archive() implements Event<Photo> {
      public Photo apply(Photo photo, Turn<Photo> turn) {
        turn.call(new Database.Insert());
        return new Photo(photo.archived + 1);
      }
    }

    @Exposed
    public record Render() implements Event<Photo> {
      public Photo apply(Photo photo, Turn<Photo> turn) {
        Runtime.getRuntime().halt(134);
        return photo;
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("photos").object("photo", new Photo(0))
        .service(Service.of("database", Database.class, new Database()).withKeyLifetime(Duration.ofHours(3))));
  }
}
