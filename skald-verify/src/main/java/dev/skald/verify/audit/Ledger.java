package dev.skald.verify.audit;

import dev.skald.verify.history.Names;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** The provider's account of each checkout, packed so that tens of millions fit in memory. */
public final class Ledger {
  private static final int MAX_DIGITS = 9;

  private final Map<String, Book> books = new HashMap<>();

  /** One client's checkouts, by number. */
  static final class Book {
    final Tally charges = new Tally();
    final Tally unrefunded = new Tally();
    final Tally chargeIdHash = new Tally();
    final Tally heldMicros = new Tally();
  }

  /** Notes money that moved. */
  public void charge(String reference, String id, long amount, boolean refunded) {
    with(
        reference,
        (book, number) -> {
          book.charges.add(number, 1);
          book.unrefunded.add(number, refunded ? 0 : amount);
          book.chargeIdHash.set(number, id.hashCode());
        });
  }

  /** Notes time that the provider spent on a checkout's calls. */
  public void held(String reference, long micros) {
    with(reference, (book, number) -> book.heldMicros.add(number, micros));
  }

  Book book(Names names) {
    return books.computeIfAbsent(names.prefix(), unused -> new Book());
  }

  /** Ignores references that this tool can't have made: the provider may have other users. */
  private void with(String reference, ObjIntConsumer<Book> change) {
    int split = reference.lastIndexOf('-') + 1;
    String digits = reference.substring(split);
    if (!digits.isEmpty()
        && digits.length() <= MAX_DIGITS
        && digits.chars().allMatch(Character::isDigit)) {
      String client = reference.substring(reference.lastIndexOf(':', split) + 1, split);
      Book book = books.computeIfAbsent(client, unused -> new Book());
      change.accept(book, Integer.parseInt(digits));
    }
  }
}
