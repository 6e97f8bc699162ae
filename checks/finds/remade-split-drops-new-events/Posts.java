import dev.skald.api.*;
import dev.skald.model.catalog.Address;
import dev.skald.node.Skald;
import java.util.List;
import java.util.stream.Stream;

/** Boxes that send each other notes, and keep those that they get. */
public class Posts {
  public record Box(List<String> notes) {
    @Exposed
    public record Post(String box, String note) implements Event<Box> {
      public Box apply(Box old, Turn<Box> turn) {
        turn.send(new Keep(note), box);
        return old;
      }
    }

    public record Keep(String note) implements Event<Box> {
      public Box apply(Box old, Turn<Box> turn) {
        return new Box(Stream.concat(old.notes.stream(), Stream.of(note)).toList());
      }
    }

    /** Lets the check choose boxes by their shard. */
    @Exposed
    public record Hash(String box) implements Query<Box, Integer> {
      public Integer read(Box any, View view) {
        return new Address("box", box).hash();
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("posts").object("box", new Box(List.of())));
  }
}
