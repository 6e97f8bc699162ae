import dev.skald.api.*;
import dev.skald.node.Skald;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.*;
import java.util.concurrent.locks.LockSupport;

/** An order's one step is sound. It takes 200 ms, and logs its process so that a kill can be aimed at it. */
public class Orders {
  public record Stock(int taken) {
    public record Take() implements Step<Stock> {
      public Stock apply(Stock stock, Turn<Stock> turn) {
        try {
          String pid = ProcessHandle.current().pid() + "\n";
          Files.writeString(Path.of(System.getProperty("log")), pid, StandardOpenOption.APPEND);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        LockSupport.parkNanos(200_000_000);
        return new Stock(stock.taken + 1);
      }

      public Stock undo(Stock stock, Turn<Stock> turn) {
        return new Stock(stock.taken - 1);
      }
    }
  }

  public static void main(String[] args) {
    Saga<String, Boolean> order = Saga.of("order", String.class, plan -> {
      plan.step("take", (item, done) -> new Stock.Take().to(item));
      return null;
    });
    Skald.run(args, config -> App.named("orders").object("stock", new Stock(0)).saga(order));
  }
}
