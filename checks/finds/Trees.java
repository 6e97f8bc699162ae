import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;

/** Trees of sagas, three deep. Each effect adds a word and its time to a line of its box's book. */
public class Trees {
  static final Keyed<String> BOOK = new Keyed<>("book", String.class);

  public record Line(String name, String words) {}

  public record Page(List<Line> lines) {}

  public record Box(long held) {
    Box write(Turn<Box> turn, String line, String word, int change) {
      String before = turn.get(BOOK, line).map(words -> words + " ").orElse("");
      turn.put(BOOK, line, before + word + "@" + System.currentTimeMillis());
      return new Box(held + change);
    }

    @Exposed
    public record Read(String after) implements Query<Box, Page> {
      public Page read(Box box, View view) {
        return new Page(
            view.page(BOOK, after, 1000).stream().map(line -> new Line(line.getKey(), line.getValue())).toList());
      }
    }

    public record Hold(String ref, boolean refuses) implements Step<Box> {
      public Box apply(Box box, Turn<Box> turn) throws Refusal {
        if (refuses) throw new Refusal("it was meant to fail");
        return box.write(turn, ref, "held", 1);
      }

      public Box undo(Box box, Turn<Box> turn) {
        return box.write(turn, ref, "undone", -1);
      }
    }

    public record Finish(String ref) implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) {
        return box.write(turn, ref, "finished", 0);
      }
    }
  }

  public record Bank(URI api) {
    public record Charge(String ref) implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return ref;
      }

      public CompletionStage<?> undo(Bank bank, String receipt, Attempt attempt) {
        return attempt.http(Http.post(bank.api().resolve("/refund"), Map.of("ref", receipt)), this::read);
      }
    }
  }

  public record Go() {}

  /** Its children are {@code plain} ones, named by number, and then its {@code kids}. */
  public record Part(String name, String traits, int plain, List<Part> kids) {
    boolean does(String trait) {
      return traits.contains(trait);
    }

    List<Part> children() {
      List<Part> all = new ArrayList<>();
      for (int i = 0; i < plain; i++) all.add(new Part("" + i, "", 0, List.of()));
      all.addAll(kids);
      return all;
    }
  }

  static String boxOf(String id) {
    return "b" + Math.floorMod(id.hashCode(), 24);
  }

  static Saga<Part, String> plan(String name, Saga<Part, String> child, Duration deadline, Duration wait) {
    return Saga.of(name, Part.class, plan -> {
      plan.deadline(deadline);
      plan.step("hold", (part, done) -> new Box.Hold(done.id(), false).to(boxOf(done.id())));
      var paid = plan.stepIf("charge", (part, done) -> part.does("pays"), (part, done) -> new Bank.Charge(done.id()));
      if (child != null) {
        var results = plan.children("kids", child, (part, done) -> part.children(), Part::name, String.class);
        plan.require(
            "results",
            (part, done) -> done.get(results).equals(part.children().stream().map(kid -> "" + kid.does("pays")).toList()),
            "its results are another's");
      }
      plan.awaitSignalIf("go", (part, done) -> part.does("waits"), Go.class, wait);
      plan.stepIf("fail", (part, done) -> part.does("fails"), (part, done) -> new Box.Hold("", true).to("b0"));
      plan.pointOfNoReturn();
      plan.finish("finish", (part, done) -> new Box.Finish(done.id()).to(boxOf(done.id())));
      return paid.map(receipt -> "" + receipt.isPresent());
    });
  }

  static App app(URI bank) {
    Duration brief = Duration.ofMillis(500);
    var leaf = plan("leaf", null, brief, Duration.ofMinutes(10));
    var limb = plan("limb", leaf, Duration.ofMinutes(11), Duration.ofMinutes(10));
    var twig = plan("twig", null, brief, brief);
    return App.named("trees")
        .object("box", new Box(0))
        .service(Service.of("bank", Bank.class, new Bank(bank)))
        .saga(leaf)
        .saga(limb)
        .saga(twig)
        .saga(plan("root", limb, Duration.ofMinutes(20), Duration.ofMinutes(10)))
        .saga(plan("rush", twig, Duration.ofMillis(700), brief))
        .saga(plan("timed", twig, Duration.ofSeconds(60), brief));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app(URI.create(config.app("provider"))));
  }
}
