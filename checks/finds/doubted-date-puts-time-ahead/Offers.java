import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Reply;
import dev.skald.api.Turn;
import dev.skald.node.Skald;

public class Offers {
  public record Offer(long views) {
    @Exposed
    public record View() implements Event<Offer> {
      public Offer apply(Offer offer, Turn<Offer> turn) {
        return new Offer(offer.views + 1);
      }
    }

    @Exposed
    public record Time() implements Command<Offer, Long> {
      public Reply<Offer, Long> apply(Offer offer, Turn<Offer> turn) {
        return turn.reply(offer, turn.now().toEpochMilli());
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("offers").object("offer", new Offer(0)));
  }
}
