import dev.skald.api.*;
import dev.skald.node.Skald;
import java.math.BigDecimal;
import java.time.*;
import java.util.*;
import org.jspecify.annotations.Nullable;

/** Each command answers with the number of commands that its object has handled. Build 2 makes only changes that need no migration. */
public class Desk {
  public record Line(String sku, long count) {}

  public record Counter(long handled) {
    interface Counted extends Command<Counter, Long> {
      default Reply<Counter, Long> apply(Counter counter, Turn<Counter> turn) { return turn.reply(new Counter(counter.handled + 1), counter.handled + 1); }
    }
    @Exposed public record Whole(long v) implements Counted {}
    @Exposed public record Wholes(Map<Long, long[]> v) implements Counted {}
    @Exposed public record Decimal(BigDecimal v) implements Counted {}
    @Exposed public record Text(String v) implements Counted {}
    @Exposed public record Moment(Instant v) implements Counted {}
    @Exposed public record Dated(Date v) implements Counted {}
    @Exposed public record Offset(OffsetDateTime v) implements Counted {}
    @Exposed public record Span(Duration v) implements Counted {}
    @Exposed public record Id(UUID v) implements Counted {}
    @Exposed public record Lines(Set<Line> v) implements Counted {}
    @Exposed public record Listed(List<Line> v) implements Counted {}
    @Exposed public record Raw(Object v) implements Counted {}
    @Exposed public record Maybe(@Nullable String v) implements Counted {}
    @Exposed public record Added(long v) implements Counted {} // build 1
    @Exposed public record Added(long v, @Nullable String note) implements Counted {} // build 2
    @Exposed public record Removed(long v, String note) implements Counted {} // build 1
    @Exposed public record Removed(long v) implements Counted {} // build 2
    @Exposed public record Widened(int v) implements Counted {} // build 1
    @Exposed public record Widened(BigDecimal v) implements Counted {} // build 2
    @Exposed public record Limit(long v) implements Counted {} // build 1
    @Exposed public record Limit(Optional<Long> v) implements Counted {} // build 2
    @Exposed public record Ordered(Set<String> v) implements Counted {} // build 1
    @Exposed public record Ordered(List<String> v) implements Counted {} // build 2
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("desk").object(ObjectType.of("counter", new Counter(0)).withJournalRetention(Duration.ofSeconds(1))));
  }
}
