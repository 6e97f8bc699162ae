import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/** Tapes of numbers. The first try to write 1 on each tape throws after 200 ms, standing in for a passing fault. */
public class Tapes {
  static final Set<String> FAILED = ConcurrentHashMap.newKeySet();

  public record Tape(List<Integer> numbers) {
    @Exposed
    public record Write(int number) implements Event<Tape> {
      public Tape apply(Tape tape, Turn<Tape> turn) {
        if (number == 1 && FAILED.add(turn.key())) {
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

  /** Usage: Writer URL TOKEN TAPE WHEN. Writes 1 to 5, and repeats each failed call once, in order. */
  public static class Writer {
    public static void main(String[] args) throws Refusal {
      String tape = args[2];
      try (SkaldClient skald = SkaldClient.connect(APP, List.of(URI.create(args[0])), args[1])) {
        skald.send(new Tape.Write(0), "warm");
        List<CompletableFuture<Void>> first = new ArrayList<>(), second = new ArrayList<>();
        for (int number = 1; number <= 5; number++) {
          first.add(write(skald, tape, number));
        }
        if (args[3].equals("after-all")) {
          first.forEach(call -> call.exceptionally(failure -> null).join());
        }
        for (int number : List.of(1, 2, 3, 4, 5)) {
          second.add(first.get(number - 1).exceptionallyCompose(failure -> write(skald, tape, number)));
        }
        second.forEach(call -> System.out.println(call.handle((none, e) -> e == null ? "ok" : e.getMessage()).join()));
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
