import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.concurrent.locks.LockSupport;

/** Customers write numbered lines in a book, which refuses them until it is opened. */
public class Books {
  public record Book(boolean open, String lines) {
    @Exposed
    public record Open() implements Event<Book> {
      public Book apply(Book book, Turn<Book> turn) {
        return new Book(true, book.lines);
      }
    }

    public record Write(long number, long millis) implements Event<Book> {
      public Book apply(Book book, Turn<Book> turn) throws Refusal {
        for (long end = System.nanoTime() + millis * 1_000_000; System.nanoTime() < end; ) {
          LockSupport.parkNanos(1_000_000);
        }
        if (!book.open) throw new Refusal("closed");
        return new Book(true, book.lines + " " + number);
      }
    }
  }

  public record Customer(long sent) {
    @Exposed
    public record Send(long millis) implements Event<Customer> {
      public Customer apply(Customer customer, Turn<Customer> turn) {
        turn.send(new Book.Write(customer.sent + 1, millis), "main");
        return new Customer(customer.sent + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("books").object("book", new Book(false, "")).object("customer", new Customer(0)));
  }
}
