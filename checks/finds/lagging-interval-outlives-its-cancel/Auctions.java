import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** An auction is repriced every second by a slow handler, and a quick one closes it. */
public class Auctions {
  public record Auction(long closedLateMillis) {
    @Exposed
    public record Open() implements Event<Auction> {
      public Auction apply(Auction auction, Turn<Auction> turn) {
        turn.schedule("reprice", Recurrence.every(Duration.ofSeconds(1)), new Reprice());
        turn.schedule("close", turn.now().plusSeconds(30), new Close());
        return auction;
      }
    }

    public record Reprice() implements Event<Auction> {
      public Auction apply(Auction auction, Turn<Auction> turn) {
        LockSupport.parkNanos(100_000_000);
        return auction;
      }
    }

    public record Close() implements Event<Auction> {
      public Auction apply(Auction auction, Turn<Auction> turn) {
        turn.cancel("reprice");
        return new Auction(Math.max(0, Duration.between(turn.dueAt(), turn.now()).toMillis()));
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("auctions").object("auction", new Auction(-1)));
  }
}
