import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** A final stage of 12,000 commands and calls, whose width is known only after the point of no return. */
public class Mailing {
  public record Tray(long letters) {
    public record Put(String ref, boolean refuses) implements Command<Tray, String> {
      public Reply<Tray, String> apply(Tray tray, Turn<Tray> turn) throws Refusal {
        if (refuses) throw new Refusal("full");
        return turn.reply(new Tray(tray.letters + 1), ref);
      }
    }
  }

  static List<String> refs(String id) {
    return IntStream.range(0, 12_000).mapToObj(i -> id + "/" + i).toList();
  }

  static FinalWork<String> letter(String ref) {
    return ref.endsWith("0") ? new Trees.Bank.Charge(ref) : new Tray.Put(ref, false).to(Trees.boxOf(ref));
  }

  static final Saga<Trees.Go, String> MAILING = Saga.of("mailing", Trees.Go.class, plan -> {
    plan.pointOfNoReturn();
    var first = plan.finish("first", (input, done) -> new Tray.Put(done.id(), false).to("b0"));
    var cover = plan.finish("cover", (input, done) -> new Tray.Put("own", true).to("b1"))
        .retryRefusals(Duration.ofMillis(200))
        .orElse("spare", (input, done) -> new Tray.Put("spare", false).to("b1"));
    var letters = plan.alongside()
        .finishAll("letters", (input, done) -> refs(done.get(first)).stream().map(Mailing::letter).toList());
    return plan.finish("last", (input, done) ->
        new Tray.Put(done.get(cover) + " " + done.get(letters).equals(refs(done.id())), false).to("b2"));
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("mailing")
        .object("tray", new Tray(0))
        .service(Service.of("bank", Trees.Bank.class, new Trees.Bank(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3)))
        .saga(MAILING));
  }
}
