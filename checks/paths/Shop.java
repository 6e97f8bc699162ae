import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Query;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.api.View;
import dev.skald.node.Skald;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The application that is timed. It uses only what every release has. */
public final class Shop {
  static final Keyed<Line> LINES = new Keyed<>("lines", Line.class);

  static final Saga<Cart, ?> BUY =
      Saga.of(
          "buy",
          Cart.class,
          plan -> {
            plan.each("reserve", Cart::lines, line -> new Counter.Take().to(line.sku()));
            return plan.step("ship", (cart, done) -> new Counter.Take().to(done.id()));
          });

  static final Saga<Line, Line> APPROVE =
      Saga.of(
          "approve", Line.class, plan -> plan.awaitSignal("go", Line.class, Duration.ofHours(1)));

  static final App APP =
      App.named("shop")
          .object("counter", new Counter(0))
          .object("document", new Document(0, "", List.of()))
          .saga(BUY)
          .saga(APPROVE);

  public record Line(String sku, long quantity) {}

  public record Cart(List<Line> lines) {}

  public record Counter(long count) {
    @Exposed
    public record Add(long amount) implements Event<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        return new Counter(counter.count + amount);
      }
    }

    @Exposed
    public record Forward(String to) implements Event<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        turn.send(new Add(1), to);
        return counter;
      }
    }

    @Exposed
    public record Remind(long at) implements Event<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        turn.schedule("reminder", Instant.ofEpochMilli(at), new Add(1));
        return counter;
      }
    }

    @Exposed
    public record Put(String sku) implements Event<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        long quantity = turn.get(LINES, sku).map(Line::quantity).orElse(0L);
        turn.put(LINES, sku, new Line(sku, quantity + 1));
        return counter;
      }
    }

    @Exposed
    public record Page(int limit) implements Query<Counter, Cart> {
      public Cart read(Counter counter, View view) {
        return new Cart(view.page(LINES, "", limit).stream().map(each -> each.getValue()).toList());
      }
    }

    @Exposed
    public record Sum(int count) implements Query<Counter, Long> {
      public Long read(Counter counter, View view) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
          sum += view.get(LINES, "s" + i).orElseThrow().quantity();
        }
        return sum;
      }
    }

    public record Take() implements Step<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        return new Counter(counter.count + 1);
      }

      public Counter undo(Counter counter, Turn<Counter> turn) {
        return new Counter(counter.count - 1);
      }
    }
  }

  public record Document(long edits, String text, List<Line> lines) {
    @Exposed
    public record Replace(String text, List<Line> lines) implements Event<Document> {
      public Document apply(Document document, Turn<Document> turn) {
        return new Document(document.edits + 1, text, lines);
      }
    }

    @Exposed
    public record Touch() implements Event<Document> {
      public Document apply(Document document, Turn<Document> turn) {
        return new Document(document.edits + 1, document.text, document.lines);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> APP);
  }
}
