import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

public class Vault {
  static final Keyed<String> COPIES = new Keyed<>("copies", String.class);

  public record Safe(String text) {
    @Exposed
    public record Begin(String text, boolean waits) implements Event<Safe> {
      public Safe apply(Safe safe, Turn<Safe> turn) {
        turn.start(KEEP, turn.key(), new Secret(text, waits), new Ended(text));
        turn.call(new Office.Post(text), new Ended(text));
        turn.put(COPIES, "copy", text);
        return new Safe(text);
      }
    }

    public record Ended(String text) implements Callback<Safe, String> {
      public Safe apply(Safe safe, Outcome<String> outcome, Turn<Safe> turn) {
        return safe;
      }
    }

    public record Tell(String text) implements Event<Safe> {
      public Safe apply(Safe safe, Turn<Safe> turn) {
        return new Safe(text);
      }
    }

    public record Hold(String text) implements StepWithResult<Safe, String> {
      public Reply<Safe, String> apply(Safe safe, Turn<Safe> turn) {
        return turn.reply(new Safe(text), text);
      }

      public Safe undo(Safe safe, String result, Turn<Safe> turn) {
        return new Safe("");
      }
    }

    @Exposed
    public record Forget() implements Event<Safe> {
      public Safe apply(Safe safe, Turn<Safe> turn) {
        turn.delete();
        return safe;
      }
    }
  }

  public record Office(URI api) {
    public record Post(String text) implements HttpAction<Office, String>, ExternalStep<Office, String> {
      public Http.Request request(Office office, Attempt attempt) {
        return Http.post(office.api().resolve("/post"), this);
      }

      public String read(Http.Response answer) {
        return text;
      }

      public CompletionStage<?> undo(Office office, String result, Attempt attempt) {
        return attempt.http(Http.post(office.api().resolve("/recall"), this), this::read);
      }
    }
  }

  public record Secret(String text, boolean waits) {}

  static final Saga<Secret, String> KEEP =
      Saga.of("keep", Secret.class, plan -> {
        plan.deadline(Duration.ofMinutes(5));
        var held = plan.step("hold", (secret, done) -> new Safe.Hold(secret.text()).to("held-" + done.id()));
        plan.step("post", (secret, done) -> new Office.Post(secret.text()));
        plan.awaitSignalIf("go", (secret, done) -> secret.waits(), Secret.class, Duration.ofHours(1));
        plan.pointOfNoReturn();
        plan.finish("tell", (secret, done) -> new Safe.Tell(secret.text()).to("told-" + done.id()));
        return held;
      });

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("vault")
                .object("safe", new Safe(""))
                .service(Service.of("office", Office.class, new Office(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3)))
                .saga(KEEP));
  }
}
