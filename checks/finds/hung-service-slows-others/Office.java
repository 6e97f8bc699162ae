import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** Two services that have nothing to do with each other: an archive of documents, and mail. */
public class Office {
  public record Archive(String url) {
    public record Store(String text) implements HttpAction<Archive, Integer> {
      public Http.Request request(Archive archive, Attempt attempt) {
        return Http.post(URI.create(archive.url), this);
      }

      public Integer read(Http.Response answer) {
        return answer.status();
      }
    }
  }

  public record Mail(String url) {
    public record Send(String text) implements HttpAction<Mail, Integer> {
      public Http.Request request(Mail mail, Attempt attempt) {
        return Http.post(URI.create(mail.url), this);
      }

      public Integer read(Http.Response answer) {
        return answer.status();
      }
    }
  }

  public record Desk() {
    @Exposed
    public record File() implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.call(new Archive.Store("x".repeat(900_000)));
        return desk;
      }
    }

    @Exposed
    public record Write() implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.call(new Mail.Send("x".repeat(40_000)));
        return desk;
      }
    }
  }

  public static void main(String[] args) {
    String url = System.getProperty("url");
    Skald.run(args, config -> App.named("office").object("desk", new Desk())
        .service(Service.of("archive", Archive.class, new Archive(url + "/archive")).withKeyLifetime(Duration.ofHours(3)))
        .service(Service.of("mail", Mail.class, new Mail(url + "/mail")).withKeyLifetime(Duration.ofHours(3))));
  }
}
