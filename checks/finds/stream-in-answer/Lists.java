import com.fasterxml.jackson.annotation.JsonInclude;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers with a stream, which can be read only once. */
public class Lists {
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Row(int n, @Nullable String aRemarkWhoseNameTakesMuchMoreRoomThanTheRestOfItsRow) {}

  public record Rows(Stream<Row> rows) {
    static Rows of(int count) {
      return new Rows(IntStream.range(0, count).mapToObj(n -> new Row(n, null)));
    }
  }

  public record Table(int taken) {
    @Exposed
    public record Read(int count) implements Query<Table, Rows> {
      public Rows read(Table table, View view) {
        return Rows.of(count);
      }
    }

    @Exposed
    public record Take(int count) implements Command<Table, Rows> {
      public Reply<Table, Rows> apply(Table table, Turn<Table> turn) {
        return turn.reply(new Table(table.taken + 1), Rows.of(count));
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("lists").object("table", new Table(0)));
  }
}
