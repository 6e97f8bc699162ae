import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The application that the clients' tests call. It has each kind of operation and value. */
public class Notes {
  public enum Colour {
    RED,
    GREEN
  }

  public record Tree(long weight, List<Tree> children) {}

  public record Kinds(
      long large,
      int small,
      double real,
      BigDecimal exact,
      BigInteger huge,
      @JsonProperty("it's \"from\"") String text,
      Colour colour,
      Instant at,
      Map<String, Long> totals,
      Optional<Long> maybe,
      @Nullable Tree tree,
      JsonNode raw) {}

  /** Holds what no client may send, though a node may answer it. */
  public record Oddities(
      String text, Colour colour, Tree tree, Map<String, Long> totals, List<Double> reals, float ratio) {}

  public record Notebook(List<Long> numbers) {
    @Exposed
    public record Append(long number) implements Command<Notebook, Long> {
      public Reply<Notebook, Long> apply(Notebook book, Turn<Notebook> turn) throws Refusal {
        if (number == 13) {
          throw new Refusal("unlucky");
        }
        return turn.reply(
            new Notebook(Stream.concat(book.numbers.stream(), Stream.of(number)).toList()), number);
      }
    }

    @Exposed
    public record Echo(Kinds value) implements Query<Notebook, Kinds> {
      public Kinds read(Notebook book, View view) {
        return value;
      }
    }

    @Exposed
    public record Odd(boolean absent) implements Query<Notebook, Oddities> {
      public Oddities read(Notebook book, View view) {
        List<Double> reals = Arrays.asList(null, Double.NaN, 1 / 0.0, -1 / 0.0, -0.0);
        Map<String, Long> totals = Collections.singletonMap("none", null);
        return absent ? null : new Oddities(null, null, new Tree(1, null), totals, reals, Float.NaN);
      }
    }

    @Exposed
    @Named("clear-later")
    public record ClearLater() implements Event<Notebook> {
      public Notebook apply(Notebook book, Turn<Notebook> turn) {
        turn.schedule("clear", new Recurrence.Every(Duration.ofDays(1)), new Clear());
        return book;
      }
    }

    @Exposed
    @Named("import")
    public record Import() implements Command<Notebook, Void> {
      public Reply<Notebook, Void> apply(Notebook book, Turn<Notebook> turn) {
        return turn.reply(book, null);
      }
    }

    /** Refuses an empty notebook, which keeps a filing running after its decision. */
    public record Clear() implements Event<Notebook> {
      public Notebook apply(Notebook book, Turn<Notebook> turn) throws Refusal {
        if (book.numbers.isEmpty()) {
          throw new Refusal("empty");
        }
        return new Notebook(List.of());
      }
    }
  }

  public record Filing(String notebook) {}

  public record Approval(long stamp) {}

  public static final Saga<Filing, Approval> FILING =
      Saga.of(
          "filing",
          Filing.class,
          plan -> {
            Result<Approval> approval =
                plan.awaitSignal("approval", Approval.class, Duration.ofHours(1));
            plan.publish("approved", approval).pointOfNoReturn();
            plan.finish("clear", (filing, done) -> new Notebook.Clear().to(filing.notebook()));
            return approval;
          }).returning(Approval.class);

  public record Euros(long euros) {}

  public record Purse(long cents) {
    @Exposed
    public record Fill(long cents) implements Event<Purse> {
      public Purse apply(Purse purse, Turn<Purse> turn) {
        return new Purse(cents);
      }
    }

    @Exposed
    public record Look() implements Query<Purse, Purse> {
      public Purse read(Purse purse, View view) {
        return purse;
      }
    }
  }

  public static final Index<Purse> BY_CENTS = Index.of(Purse.class, "byCents").by("cents");
  public static final Index<Purse> RICHEST =
      Index.of(Purse.class, "richest").orderBy("cents").summing("cents");
  public static final Index<Void> BY_NOTEBOOK = Index.of(FILING, "byNotebook").by("input.notebook");

  public static final App APP =
      App.named("notes")
          .object("notebook", new Notebook(List.of()))
          .object(
              ObjectType.of("purse", new Purse(0))
                  .withMigration(new Euros(0), old -> new Purse(100 * old.euros())))
          .saga(FILING)
          .addToFeed("purse")
          .addToFeed("filing")
          .index(BY_CENTS)
          .index(RICHEST)
          .index(BY_NOTEBOOK);

  public static void main(String[] args) {
    Skald.run(args, config -> APP);
  }
}
