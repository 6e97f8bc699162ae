package dev.skald.system;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Command;
import dev.skald.api.Delivery;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalRead;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Index;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Outcome;
import dev.skald.api.Recurrence;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletionStage;

/** The application of {@link WriteDepot}'s data. Add to it, but change nothing that is stored. */
public final class Depot {
  /** Every time limit is this far off, so that the data does not age. */
  private static final Duration CENTURY = Duration.ofDays(36_500);

  /** Holds the bin of its own id, takes a webhook's payment, and waits for a clerk's word. */
  private static final Saga<String, Boolean> SALE =
      Saga.of(
          "sale",
          String.class,
          plan -> {
            plan.deadline(CENTURY);
            plan.step("hold", (note, done) -> new Bin.Hold().to(done.id()));
            plan.awaitSignal("paid", String.class, CENTURY);
            var word = plan.awaitSignal("word", Boolean.class, CENTURY).exposed();
            plan.require("wanted", (note, done) -> done.get(word), "not wanted");
            return word;
          });

  /** Tries a declined charge again after fifty years, and takes back one that goes through. */
  private static final Saga<String, String> TRIAL =
      Saga.of(
          "trial",
          String.class,
          plan -> {
            plan.deadline(CENTURY);
            plan.step("hold", (note, done) -> new Bin.Hold().to(done.id()));
            var charge =
                plan.step("charge", (note, done) -> new Till.Charge(done.id()))
                    .retryRefusals(CENTURY.dividedBy(2));
            plan.require("kept", (note, done) -> false, "only a trial");
            return charge;
          });

  /** Reads a quote, which has a default. */
  private static final Saga<String, String> APPRAISAL =
      Saga.of(
          "appraisal",
          String.class,
          plan -> {
            plan.deadline(CENTURY);
            return plan.read("quote", (note, done) -> new Till.Quote(done.id()))
                .within(CENTURY.dividedBy(2))
                .orDefault("none");
          });

  private static final Index<Bin> CREDITS =
      Index.of(Bin.class, "credits").by("mended").orderBy("credits").summing("credits");

  private Depot() {}

  public static void main(String[] args) {
    KeyPolicy keys = KeyPolicy.DEFAULT.withLifetime(CENTURY).withSharedHosts();
    Skald.run(
        args,
        config ->
            App.named("depot")
                .object("bin", new Bin(0, 0, 0, false))
                .placeByPrefix("bin")
                .saga(SALE)
                .saga(TRIAL)
                .saga(APPRAISAL)
                .index(CREDITS)
                .webhook(
                    "pay",
                    (header, body, now) -> "depot".equals(header.apply("Signed")),
                    Payment.class,
                    Payment::delivery)
                .service(
                    Service.of("till", Till.class, new Till(URI.create(config.app("till"))))
                        .withKeys(keys)));
  }

  /** Pays for the sale of that name if it is one, and otherwise credits the bin. */
  record Payment(String name, long created, boolean sale) {
    Delivery delivery() {
      Delivery credit = Delivery.call(new Bin.Credit(), name, name, Instant.ofEpochMilli(created));
      return sale ? Delivery.signal(SALE, name, "paid", name).orElse(credit) : credit;
    }
  }

  record Bin(int held, int credits, int rings, boolean mended) {
    record Hold() implements Step<Bin> {
      @Override
      public Bin apply(Bin bin, Turn<Bin> turn) {
        return new Bin(bin.held + 1, bin.credits, bin.rings, bin.mended);
      }

      @Override
      public Bin undo(Bin bin, Turn<Bin> turn) {
        return new Bin(bin.held - 1, bin.credits, bin.rings, bin.mended);
      }
    }

    record Credit() implements Event<Bin> {
      @Override
      public Bin apply(Bin bin, Turn<Bin> turn) {
        return new Bin(bin.held, bin.credits + 1, bin.rings, bin.mended);
      }
    }

    @Exposed
    record Tip() implements Event<Bin> {
      @Override
      public Bin apply(Bin bin, Turn<Bin> turn) {
        return new Credit().apply(bin, turn);
      }
    }

    /** Makes an outside call of each kind. */
    @Exposed
    record Bill() implements Command<Bin, Bin> {
      @Override
      public Reply<Bin, Bin> apply(Bin bin, Turn<Bin> turn) {
        turn.call(new Till.Charge(turn.key() + "-paying"), new Billed());
        turn.call(new Till.Charge(turn.key() + "-declined"));
        turn.call(new Till.TwoCharges(turn.key() + "-first", turn.key() + "-second-paying"));
        return turn.reply(bin, bin);
      }
    }

    record Billed() implements Callback<Bin, String> {
      @Override
      public Bin apply(Bin bin, Outcome<String> outcome, Turn<Bin> turn) {
        return new Credit().apply(bin, turn);
      }
    }

    @Exposed
    record Wind(long millis) implements Event<Bin> {
      @Override
      public Bin apply(Bin bin, Turn<Bin> turn) {
        turn.schedule("bell", Recurrence.every(Duration.ofMillis(millis)), new Ring());
        return bin;
      }
    }

    /** Fails until its bin is mended, and then rings once. */
    record Ring() implements Event<Bin> {
      @Override
      public Bin apply(Bin bin, Turn<Bin> turn) {
        if (!bin.mended) {
          throw new IllegalStateException("the bell is broken");
        }
        turn.cancel("bell");
        return new Bin(bin.held, bin.credits, bin.rings + 1, true);
      }
    }

    @Exposed
    record Mend() implements Event<Bin> {
      @Override
      public Bin apply(Bin bin, Turn<Bin> turn) {
        return new Bin(bin.held, bin.credits, bin.rings, true);
      }
    }

    /** Asks for a deletion, which waits while a sale holds the bin. */
    @Exposed
    record Condemn() implements Event<Bin> {
      @Override
      public Bin apply(Bin bin, Turn<Bin> turn) {
        turn.send(new Scrap(), turn.key());
        return bin;
      }
    }

    record Scrap() implements Event<Bin> {
      @Override
      public Bin apply(Bin bin, Turn<Bin> turn) {
        turn.delete();
        return bin;
      }
    }
  }

  record Till(URI address) {
    record Charge(String name) implements HttpAction<Till, String>, ExternalStep<Till, String> {
      @Override
      public Http.Request request(Till till, Attempt attempt) {
        return Http.post(till.address.resolve("/charge"), name);
      }

      @Override
      public String read(Http.Response answer) throws Refusal {
        return switch (answer.status()) {
          case 200 -> answer.json(String.class);
          case 402 -> throw Refusal.keyChecked("declined");
          default -> throw answer.retryLater();
        };
      }

      @Override
      public CompletionStage<?> undo(Till till, String receipt, Attempt attempt) {
        return attempt.http(Http.post(till.address.resolve("/refund"), receipt), this::read);
      }
    }

    record Quote(String name) implements ExternalRead<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        return attempt.http(
            Http.post(till.address.resolve("/quote"), name), new Charge(name)::read);
      }
    }

    /** Has two effects, as an action could until 0.5.0. */
    record TwoCharges(String first, String second) implements Action<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        Charge one = new Charge(first);
        Charge two = new Charge(second);
        Http.Request next =
            two.request(till, attempt).header("Idempotency-Key", attempt.idempotencyKey() + "-2");
        return attempt
            .http(one.request(till, attempt), one::read)
            .thenCompose(receipt -> attempt.http(next, two::read));
      }
    }
  }
}
