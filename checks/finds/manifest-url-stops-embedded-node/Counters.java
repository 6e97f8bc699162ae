import dev.skald.api.App;
import dev.skald.node.Skald;
import java.nio.file.Path;

/** Starts an embedded node, and stops it. */
public class Counters {
  public record Counter(long count) {}

  public static void main(String[] args) throws Exception {
    App app = App.named("counters").object("counter", new Counter(0));
    try (Skald skald = Skald.embedded(app, Path.of("data"), Integer.parseInt(args[0]))) {
      System.out.println(skald.uri());
    }
  }
}
