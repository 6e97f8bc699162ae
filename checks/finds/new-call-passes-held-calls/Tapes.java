import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/** Tapes of numbers. The first try to write 1 on each faulty tape throws after 200 ms, standing in for a passing fault. */
public class Tapes {
  static final Set<String> FAILED = ConcurrentHashMap.newKeySet();

  public record Tape(List<Integer> numbers) {
    @Exposed
    public record Write(int number) implements Event<Tape> {
      public Tape apply(Tape tape, Turn<Tape> turn) {
        if (number == 1 && turn.key().startsWith("faulty") && FAILED.add(turn.key())) {
          LockSupport.parkNanos(200_000_000);
          throw new IllegalStateException("a passing fault");
        }
        List<Integer> numbers = new ArrayList<>(tape.numbers);
        numbers.add(number);
        return new Tape(numbers);
      }
    }
  }

  static final App APP = App.named("tapes").object("tape", new Tape(List.of()));

  /** Usage: Writer URL TOKEN TAPE. Prints "early" if write 6 was passed before the future of write 5 was done. */
  public static class Writer {
    public static void main(String[] args) throws Refusal {
      String tape = args[2];
      try (SkaldClient skald = SkaldClient.connect(APP, List.of(URI.create(args[0])), args[1])) {
        skald.send(new Tape.Write(0), "warm");
        List<CompletableFuture<Void>> first = new ArrayList<>(), second = new ArrayList<>();
        for (int number = 1; number <= 5; number++) {
          first.add(write(skald, tape, number));
        }
        Runnable next = () -> {
          second.add(write(skald, tape, 1));
          second.add(write(skald, tape, 6));
          System.out.println(first.get(4).isDone() ? "late" : "early");
        };
        first.get(0).handle((none, failure) -> {
          next.run();
          return null;
        }).join();
        first.forEach(call -> call.exceptionally(failure -> null).join());
        second.forEach(call -> call.exceptionally(failure -> null).join());
        for (int number = 1; number <= 6; number++) {
          write(skald, tape, number).join();
        }
      }
    }

    static CompletableFuture<Void> write(SkaldClient skald, String tape, int number) {
      return skald.async().send(new Tape.Write(number), tape, "write-" + number);
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> APP);
  }
}
