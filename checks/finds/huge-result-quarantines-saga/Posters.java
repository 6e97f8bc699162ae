import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.List;
import java.util.stream.IntStream;

public class Posters {
  public record Press(long runs) {
    public record Print() implements Command<Press, String> {
      public Reply<Press, String> apply(Press press, Turn<Press> turn) {
        return turn.reply(press, "x".repeat(900_000));
      }
    }
  }

  static final Saga<Integer, List<String>> ORDER =
      Saga.of(
          "order",
          Integer.class,
          plan ->
              plan.pointOfNoReturn()
                  .finishAll(
                      "print",
                      (count, done) ->
                          IntStream.range(0, count)
                              .<FinalWork<String>>mapToObj(i -> new Press.Print().to("p" + i % 7))
                              .toList()));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("posters").object("press", new Press(0)).saga(ORDER));
  }
}
