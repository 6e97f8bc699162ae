import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.Map;
import java.util.TreeMap;

/** Counts names by their first character. Build 2 also keeps their total. */
public class Books {
  public record Book(
      long total, // build 2
      Map<String, Integer> initials) {
    @Exposed
    public record Add(String name) implements Event<Book> {
      public Book apply(Book book, Turn<Book> turn) {
        Map<String, Integer> next = new TreeMap<>(book.initials);
        next.merge(name.substring(0, 1), 1, Integer::sum);
        return new Book(next); // build 1
        return new Book(book.total + 1, next); // build 2
      }
    }
  }

  public static void main(String[] args) {
    Book empty = new Book(Map.of()); // build 1
    Book empty = new Book(0, Map.of()); // build 2
    Skald.run(args, config -> App.named("books").object("book", empty).addToFeed("book"));
  }
}
