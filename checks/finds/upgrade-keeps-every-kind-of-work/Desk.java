import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

public class Desk {
  public record Box(boolean open, long held, List<Long> notes, List<String> ends) {
    Box noting(long note) {
      List<Long> more = new ArrayList<>(notes);
      more.add(note);
      return new Box(open, held, more, ends);
    }

    @Exposed
    public record Open() implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) {
        return new Box(true, box.held, box.notes, box.ends);
      }
    }

    /** Sends a note, which a closed box refuses or fails on, or which an operator may have paused. */
    @Exposed
    public record Send(String to, String how, long note) implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) {
        turn.send(how.equals("pausable") ? new Pausable(note) : new Note(how, note), to);
        return box;
      }
    }

    public record Note(String how, long note) implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) throws Refusal {
        if (!box.open && how.equals("refuse")) throw new Refusal("closed");
        if (!box.open && how.equals("fail")) throw new IllegalStateException("closed");
        return box.noting(note);
      }
    }

    public record Pausable(long note) implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) {
        return box.noting(note);
      }
    }

    @Exposed
    public record Repeat() implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) {
        turn.schedule("tick", Recurrence.every(Duration.ofSeconds(2)), new Tick());
        return box.noting(turn.now().toEpochMilli());
      }
    }

    public record Tick() implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) {
        return box.noting(turn.now().toEpochMilli());
      }
    }

    @Exposed
    public record Begin(String id) implements Event<Box> {
      public Box apply(Box box, Turn<Box> turn) {
        turn.start(REVIEW, id, new Order(id), new Ended(id));
        return box;
      }
    }

    public record Ended(String id) implements Callback<Box, String> {
      public Box apply(Box box, Outcome<String> outcome, Turn<Box> turn) {
        List<String> more = new ArrayList<>(box.ends);
        more.add(outcome instanceof Outcome.Done<String>(String result) ? result : "refused");
        return new Box(box.open, box.held, box.notes, more);
      }
    }

    public record Hold() implements StepWithResult<Box, Long> {
      public Reply<Box, Long> apply(Box box, Turn<Box> turn) {
        return turn.reply(new Box(box.open, box.held + 7, box.notes, box.ends), 7L);
      }

      public Box undo(Box box, Long taken, Turn<Box> turn) {
        if (!box.open) throw new IllegalStateException("closed");
        return new Box(box.open, box.held - taken, box.notes, box.ends);
      }
    }
  }

  public record Order(String box) {}

  public record Word(String text) {}

  static final Saga<Order, String> REVIEW =
      Saga.of("review", Order.class, plan -> {
        plan.deadline(Duration.ofSeconds(5));
        var held = plan.step("hold", (order, done) -> new Box.Hold().to(order.box()));
        plan.publish("held", held);
        plan.awaitSignal("first", Word.class, Duration.ofHours(1));
        var second = plan.awaitSignal("second", Word.class, Duration.ofHours(1));
        plan.pointOfNoReturn();
        plan.finish("note", (order, done) -> new Box.Note("fail", done.get(held)).to(order.box()));
        return second.map(Word::text);
      });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("desk").object("box", new Box(false, 0, List.of(), List.of())).saga(REVIEW));
  }
}
