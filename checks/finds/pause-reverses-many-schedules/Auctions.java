import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.List;
import java.util.stream.Stream;

/** An auction sends a reminder, and then lowers its price 40 times, each by a schedule of its own. */
public class Auctions {
  public record Auction(List<Integer> prices) {
    @Exposed
    public record Open() implements Event<Auction> {
      public Auction apply(Auction auction, Turn<Auction> turn) {
        turn.schedule("remind", turn.now().plusSeconds(1), new Remind());
        for (int i = 0; i < 40; i++) {
          turn.schedule("lower-" + i, turn.now().plusMillis(2000 + 200 * i), new Lower(40 - i));
        }
        return auction;
      }
    }

    public record Remind() implements Event<Auction> {
      public Auction apply(Auction auction, Turn<Auction> turn) {
        return auction;
      }
    }

    public record Lower(int price) implements Event<Auction> {
      public Auction apply(Auction auction, Turn<Auction> turn) {
        return new Auction(Stream.concat(auction.prices.stream(), Stream.of(price)).toList());
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("auctions").object("auction", new Auction(List.of())));
  }
}
