import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.List;

/** Sends 2 MB to one of eight services. */
public class Uploads {
  static final URI URL = URI.create(System.getProperty("post", "http://127.0.0.1/"));

  public interface Upload<S> extends HttpAction<S, Integer> {
    default Http.Request request(S service, Attempt attempt) {
      return Http.post(URL, new byte[2_000_000]);
    }

    default Integer read(Http.Response answer) {
      return answer.status();
    }
  }

  public record S0() { public record Send() implements Upload<S0> {} }
  public record S1() { public record Send() implements Upload<S1> {} }
  public record S2() { public record Send() implements Upload<S2> {} }
  public record S3() { public record Send() implements Upload<S3> {} }
  public record S4() { public record Send() implements Upload<S4> {} }
  public record S5() { public record Send() implements Upload<S5> {} }
  public record S6() { public record Send() implements Upload<S6> {} }
  public record S7() { public record Send() implements Upload<S7> {} }

  public record Box(int sent) {
    @Exposed
    public record Work() implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) {
        List.<Upload<?>>of(new S0.Send(), new S1.Send(), new S2.Send(), new S3.Send(), new S4.Send(), new S5.Send(), new S6.Send(), new S7.Send())
            .forEach(turn::call);
        return new Box(box.sent + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("uploads").object("box", new Box(0))
        .service(Service.of("s0", S0.class, new S0()).withKeyLifetime(Duration.ofHours(3)))
        .service(Service.of("s1", S1.class, new S1()).withKeyLifetime(Duration.ofHours(3)))
        .service(Service.of("s2", S2.class, new S2()).withKeyLifetime(Duration.ofHours(3)))
        .service(Service.of("s3", S3.class, new S3()).withKeyLifetime(Duration.ofHours(3)))
        .service(Service.of("s4", S4.class, new S4()).withKeyLifetime(Duration.ofHours(3)))
        .service(Service.of("s5", S5.class, new S5()).withKeyLifetime(Duration.ofHours(3)))
        .service(Service.of("s6", S6.class, new S6()).withKeyLifetime(Duration.ofHours(3)))
        .service(Service.of("s7", S7.class, new S7()).withKeyLifetime(Duration.ofHours(3))));
  }
}
