import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.stream.IntStream;

/** A mailing to many boxes, beside a wait for a remark. A closed box refuses its letter. */
public class Mail {
  public record Box(boolean closed, int letters) {
    @Exposed
    public record Close(boolean closed) implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) {
        return new Box(closed, box.letters);
      }
    }

    public record Count(int count) implements Command<Box, Integer> {
      public Reply<Box, Integer> apply(Box box, Turn<Box> turn) {
        return turn.reply(box, count);
      }
    }

    public record Letter() implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) throws Refusal {
        if (box.closed) throw new Refusal("closed");
        return new Box(false, box.letters + 1);
      }
    }
  }

  static final Saga<Integer, String> MAILING = Saga.of("mailing", Integer.class, plan -> {
    plan.pointOfNoReturn();
    var size = plan.finish("count", (count, done) -> new Box.Count(count).to("list"));
    plan.finishAll("send", (count, done) -> IntStream.range(0, done.get(size)).mapToObj(n -> new Box.Letter().to("b" + n)).toList());
    return plan.alongside().awaitSignalOrContinue("remark", String.class, Duration.ofHours(1)).map(remark -> remark.orElse(""));
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("mail").object("box", new Box(false, 0)).saga(MAILING));
  }
}
