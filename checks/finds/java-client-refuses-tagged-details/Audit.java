import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.*;

/** A log whose entries have free-form details. */
public class Audit {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME) // build 1
  public sealed interface Payment {
    record Paid(String chargeId) implements Payment {}

    record Free() implements Payment {}
  }

  public record Log(int entries) {
    @Exposed
    public record Note(Map<String, Object> details) implements Event<Log> {
      public Log apply(Log log, Turn<Log> turn) {
        return new Log(log.entries + (details.toString().contains("ch_1") ? 1 : 0));
      }
    }
  }

  static final App APP = App.named("audit").object("log", new Log(0));

  /** Usage: Writer URL TOKEN. Sends two entries, and prints what each throws. */
  public static class Writer {
    public static void main(String[] args) {
      Payment paid = new Payment.Paid("ch_1");
      try (SkaldClient skald = SkaldClient.connect(APP, List.of(URI.create(args[0])), args[1])) {
        for (Object detail : List.of(paid, List.of(paid))) {
          try {
            skald.send(new Log.Note(Map.of("payment", detail)), "main");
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
