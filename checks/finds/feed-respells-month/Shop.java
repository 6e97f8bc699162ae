import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Month;

/** Build 2 adds a month and an array of characters. Build 3 adds a number and a string. */
public class Shop {
  public record Card(String last4) { // build 1
  public record Card(String last4, Month expires, char[] initials) { // build 2
  public record Card(String last4, int expires, String initials) { // build 3
    static final Card NONE = new Card(""); // build 1
    static final Card NONE = new Card("", Month.JANUARY, new char[0]); // build 2
    static final Card NONE = new Card("", 1, ""); // build 3

    @Exposed public record Save(String last4) implements Event<Card> {
      public Card apply(Card old, Turn<Card> turn) {
        return new Card(last4); // build 1
        return new Card(last4, Month.MAY, "AL".toCharArray()); // build 2
        return new Card(last4, 5, "AL"); // build 3
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("card", Card.NONE).addToFeed("card"));
  }
}
