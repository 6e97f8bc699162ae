import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.*;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** A log whose entries have free-form details. */
public class Audit {
  public record Place(String city, int floor) {}

  public record Log(int entries) {
    @Exposed
    public record Note(Map<String, Object> details) implements Event<Log> {
      public Log apply(Log log, Turn<Log> turn) {
        return new Log(log.entries + 1);
      }
    }

    @Exposed
    public record Attach(JsonNode details) implements Event<Log> {
      public Log apply(Log log, Turn<Log> turn) {
        return new Log(log.entries + 1);
      }
    }
  }

  static final App APP = App.named("audit").object("log", new Log(0));

  /** Usage: Writer URL TOKEN PLAIN. Sends three entries, and prints what each throws. */
  public static class Writer {
    public static void main(String[] args) {
      boolean plain = Boolean.parseBoolean(args[2]);
      var tree = JsonNodeFactory.instance.objectNode();
      List<Event<Log>> entries = List.of(
          new Log.Note(Map.of("tags", plain ? List.of("a", "b") : "a,b".split(","))),
          new Log.Note(Map.of("at", plain ? Map.of("city", "Oslo", "floor", 2) : new Place("Oslo", 2))),
          new Log.Attach(plain ? tree.put("at", "Oslo") : tree.putPOJO("at", new Place("Oslo", 2))));
      try (SkaldClient skald = SkaldClient.connect(APP, List.of(URI.create(args[0])), args[1])) {
        for (Event<Log> entry : entries) {
          try {
            skald.send(entry, "main");
          } catch (Exception refused) {
            System.out.println(refused);
          }
        }
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> APP);
  }
}
