import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** Two plans make one read. A sale can do without it, as in docs/libraries.md, and a loan needs it. */
public class Scores {
  public record Bureau(URI uri) {
    public record Score(String id) implements ExternalRead<Bureau, Integer> {
      public CompletionStage<Integer> run(Bureau bureau, Attempt attempt) {
        return attempt.http(Http.post(bureau.uri(), id)).thenApply(answer -> 1);
      }
    }
  }

  public record Input() {}

  public static void main(String[] args) {
    var sale = Saga.of("sale", Input.class, plan ->
        plan.read("score", (in, done) -> new Bureau.Score(done.id()))
            .within(Duration.ofSeconds(Integer.getInteger("within"))).orDefault(0));
    var loan = Saga.of("loan", Input.class, plan -> {
      plan.deadline(Duration.ofSeconds(10));
      return plan.read("score", (in, done) -> new Bureau.Score(done.id()));
    });
    Skald.run(args, config -> App.named("scores").saga(sale).saga(loan)
        .service(Service.of("bureau", Bureau.class, new Bureau(URI.create(System.getProperty("bureau"))))));
  }
}
