import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** Decoding a fetched image ends the process, as a crash in native code does. */
public class Photos {
  public record Images(URI uri) {
    public record Fetch(boolean early) implements HttpAction<Images, String> {
      public Http.Request request(Images images, Attempt attempt) {
        if (early) Runtime.getRuntime().halt(134);
        return Http.post(images.uri, this);
      }

      public String read(Http.Response answer) {
        Runtime.getRuntime().halt(134);
        return "decoded";
      }
    }
  }

  public record Photo(int fetches) {
    @Exposed
    public record Import(boolean early) implements Event<Photo> {
      public Photo apply(Photo photo, Turn<Photo> turn) {
        turn.call(new Images.Fetch(early));
        return new Photo(photo.fetches + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("photos").object("photo", new Photo(0))
        .service(Service.of("images", Images.class, new Images(URI.create(config.app("images"))))
            .withKeyLifetime(Duration.ofHours(3))));
  }
}
